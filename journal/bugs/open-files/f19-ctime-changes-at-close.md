# `close` changed the ctime

Found by a model tester.

- **Symptom.** `git rebase` aborted on an idle cluster, because files differed from the `fstat` in its index.
- **Cause.** `stat` showed the time of the edit, but the commit stored the node's time.
- **Fix.** `Commit::ctime` carries the edit's time, which always exceeds the last known ctime. The node uses its own only if
  the file has changed since.
- **Cost.** A protocol change.
- **Test.** `a_commit_keeps_the_times_that_stat_has_shown`, `tests/cases/ctime_changes_at_close.py`.
