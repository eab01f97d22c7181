# A lock made a writer lose its stores, or overwrite another site's edit

Found by a model tester. It came with the fix of F34.

- **Symptom.** After a remote write, `flock` dropped the stores to a mapping. A viewer's shared lock made an editor's save
  replace the remote version without a conflict copy.
- **Cause.** The first lock moves all handles of a mount to the remote version. It ignored the kernel's dirty pages, and every
  writer then counted as having seen that version.
- **Fix.** The pages are written back first. A writer replaces the remote version only if it has read it under a lock. Any other
  [returns to its former base, or saves a concurrent version](bug-f40-idle-writer-freezes-readers.md).
- **Cost.** A handle that locks and writes without a `read` leaves a conflict copy, unless it has `O_WRONLY | O_APPEND`.
- **Test.** `lock_drops_mapped_stores.py`, `lock_of_reader_drops_remote_version.py`,
  `a_writer_that_a_reader_has_moved_replaces_the_remote_version_only_after_a_read_under_a_lock`.
