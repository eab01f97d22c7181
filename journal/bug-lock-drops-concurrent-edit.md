# A lock made a writer lose its stores, or overwrite another site's edit

Found by a model tester. It came with the fix of F34.

- **Symptom.** After a remote write, `flock` dropped the stores to a mapping. A viewer's shared lock made an editor's save
  replace the remote version without a conflict copy.
- **Cause.** The first lock moves all handles of a mount to the remote version. It ignored the kernel's dirty pages, and every
  writer then counted as having seen that version.
- **Fix.** The pages are written back first. A lock moves the file only if each other writer last used it under a lock, and
  never to the version of a deleted file. If the locker itself had used it without a lock, an overwrite before its next read
  starts a concurrent version. [A first fix](bug-f40-idle-writer-freezes-readers.md), which moved writers back, failed.
- **Cost.** Beside a writer without locks, a lock does not show the remote version.
- **Test.** `lock_drops_mapped_stores.py`, `lock_of_reader_drops_remote_version.py`, `seek_under_lock_drops_remote_version.py`,
  `lock_revives_discarded_version.py`.
