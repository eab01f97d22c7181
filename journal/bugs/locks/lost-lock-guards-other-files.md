# A job that had lost its lock overwrote the files that it guards

Found by a model tester.

- **Symptom.** After a pause or a network failure of 18 s, a job under `flock` replaced the next holder's save in another file. Both exited with 0.
- **Cause.** Only the locked file was fenced, and only once the mount had heard of the loss.
- **Fix.** A job's change is [sent only under confirmed locks](../../lost-locks.md). After a loss, all its changes fail until the handle is closed.
- **Cost.** A job with a lock can change nothing while that lock's shard has had no quorum for 8 s.
- **Test.** `crates/client/tests/cluster/lost_locks.rs`, and in `tests/cases`: `cut_off_lock_holder_overwrites_guarded_file.py`,
  `evicted_lock_holder_overwrites_guarded_file.py`, `evicted_writer_removes_sqlite_journal.py`, `delayed_change_outlives_lock.py`.
