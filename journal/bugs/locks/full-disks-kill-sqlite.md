# SQLite in WAL mode died of `SIGBUS` on full disks

Found by a model tester.

- **Symptom.** The first transaction on full disks killed the process. On a full tmpfs, it got two errors, and continued once there was space.
- **Cause.** An exclusive unlock must save the stores to the mapped index. If it could not, it fenced that file, so that they were not committed under the next holder's lock.
- **Fix.** The release of a mapped file is *deferred*. A copy of the lock stays with the file, and excludes only other mounts. The mount repeats the release every 5 s.
  The copy is an ordinary lock, so its renewal and its loss needed no code.
- **Failed first.** The copy ended with its handle, so the exit of one process fenced the others. Then each ended handle left a copy of its own, and the 1,019th exceeded the limit of locks.
  And an unlock timed out while the first commit waited 19 s for a collection, after which SQLite believed that it had the lock. It now waits for as long as no outage shows. A model tester found the last two.
- **Rejected, by reading.** Fencing only when the delegation ends: a recall, an idle return and an eviction would each need that, for the guarded log too. Failing the unlock and
  keeping the lock: programs ignore that error, and would then wait for themselves.
- **Cost.** Other mounts wait for the range until the disks have space. They used to get it at once, without the edits.
- **Limit.** A file without a mapping is fenced at the release, as before, and its program gets `EIO`.
- **Tests.** `tests/cases/full_disks_kill_sqlite_in_wal_mode.py`, `full_disks_kill_sqlite_beside_short_processes.py`, `many_short_processes_kill_sqlite.py`, `filling_disks_block_sqlite.py`, `a_mapped_file_stays_locked_for_other_clients_until_the_edits_are_saved` and `a_deferred_release_ends_with_the_last_mapping`.
