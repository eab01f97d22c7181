# A stall of 2 s, or a commit in the background, split an append

Found by a model tester.

- **Symptom.** Another mount's line was saved inside a record whose last buffer took 4 s to load. Records were also torn without a stall,
  after their writer had used locks, or if it was outside the mount's PID namespace.
- **Cause.** A commit gave up waiting for the next part after 2 s. It did not wait at all if it had the writer's thread id. The end of a lock
  delegation has that of an earlier call, and all threads of other namespaces have the id 0.
- **Fix.** The mount reads the length of a `write` or `writev` from `/proc`. While bytes are missing, a stall no longer ends the wait.
  After 2 s the file counts as stalled, so unrelated calls go on without it. A commit relies on the thread's `syscw`, and not on its id. The
  commit that bounds the edit log no longer runs between two parts.
- **Cost.** One read of `/proc/TID/mem` for a vectored append that can have parts. Calls that depend on a stalled append fail after 12 s.
- **Test.** `stalled_append_is_split`, `earlier_locks_split_appends` and `mount_in_pid_namespace_splits_appends` in `tests/cases`;
  `a_commit_with_the_thread_id_of_a_running_append_waits_for_it`, `a_full_edit_log_does_not_separate_the_parts_of_an_append`.
