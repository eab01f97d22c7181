# The mtime went back

Found by a model tester.

- **Symptom.** A late `close` changed the content and lowered the mtime, so `make` kept a stale output.
- **Cause.** A commit kept the time of its `write`, also on top of a newer version.
- **Fix.** A rebase renews the ctime, and an mtime that was not set explicitly. The node does the same after another client's
  `touch`.
- **Cost.** A protocol change.
- **Test.** `a_commit_advances_the_times_past_the_changes_of_other_clients`, `tests/cases/mtime_goes_backwards.py`.
