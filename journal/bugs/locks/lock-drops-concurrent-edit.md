# A lock made a writer lose its stores, or overwrite another site's edit

Found by a model tester. It came with the fix of F34.

- **Symptom.** After a remote write, `flock` dropped the stores to a mapping. A viewer's shared lock made an editor's save
  replace the remote version without a conflict copy.
- **Cause.** The first lock moves all handles of a mount to the remote version. It ignored the kernel's dirty pages, and every
  writer then counted as having seen that version.
- **Fix.** The pages are written back first. A lock does not move the file if another writer's last edit was without a lock,
  or to the version of a deleted file. A moved writer that overwrites the remote version without a read starts a concurrent
  version, unless it holds a lock and did so at its last access.
- **Failed first.** [Moving writers back](../open-files/f40-idle-writer-freezes-readers.md). Then, not moving beside any handle that had read
  without a lock: an unused SQLite connection split a database within one site. That version also forked from versions of the own
  site, missed cached reads, and protected only the locker.
- **Cost.** Beside a writer without locks, a lock does not show the remote version.
- **Test.** `lock_drops_mapped_stores.py`, `lock_of_reader_drops_remote_version.py`, `seek_under_lock_drops_remote_version.py`,
  `lock_revives_discarded_version.py`, `viewer_lock_moves_unlocked_editor.py`, `idle_connection_splits_database.py`,
  `locked_overwrite_splits_own_site.py`, `reader_lets_appender_truncate_remote_version.py`.
