# A name was visible before another process's earlier appends

Found by a model tester.

- **Symptom.** After a message through a pipe, 99 of 100 markers preceded their data at another mount.
- **Cause.** A change skipped the files that unrelated processes were streaming to, closing or had just truncated, and any
  whose commit was slow or had failed.
- **Fix.** Those exemptions are gone. One remains for a file that waits for data from another site or whose commit is
  refused, since it would stop the whole mount for the length of a partition.
  Removing the one for a file that is truncated and not yet written failed: the history checker then read empty files, so it stays.
- **Cost.** Each change waits for the earlier writes of all processes of its mount.
- **Test.** `a_stream_is_committed_before_the_changes_of_any_thread`, `a_running_commit_delays_other_threads`,
  `tests/cases/stream_skips_write_order.py`.
