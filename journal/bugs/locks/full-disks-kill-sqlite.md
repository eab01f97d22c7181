# SQLite in WAL mode died of `SIGBUS` on full disks (open)

Found by a model tester.

- **Symptom.** The first transaction on full disks killed the process. On a full tmpfs, it got two errors, and continued once there was space.
- **Cause.** An exclusive unlock must save the stores to the mapped index. If it cannot, it fences that file, so that they are not committed under the next holder's lock.
- **Not built.** A lock that the mount has granted itself reaches another mount only with the delegation, so the fencing could wait for that. It would have to cover the guarded log too, and
  each end of the delegation: a recall, an idle return and an eviction. A missed one would commit edits under the next holder's lock, which is worse. It would not help a database that two mounts use.
- **Test.** `tests/cases/full_disks_kill_sqlite_in_wal_mode.py`, expected to fail.
