# SQLite in WAL mode died of `SIGBUS` on full disks (open)

Found by a model tester.

- **Symptom.** The first transaction on full disks killed the process. On a full tmpfs, it got two errors, and continued once there was space.
- **Cause.** An exclusive unlock must save the stores to the mapped index. If it cannot, it fences that file, so that they are not committed under the next holder's lock.
- **Test.** `tests/cases/full_disks_kill_sqlite_in_wal_mode.py`, expected to fail.
