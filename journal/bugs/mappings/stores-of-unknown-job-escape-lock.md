# The stores of a daemon escaped its lock and the write order

Found by a model tester.

- **Symptom.** A program mapped and read a file, and called `fork` and `setsid`. The child locked another file and stored. After a pause of its mount, or on full disks,
  the stores were committed under the next holder's lock. With `write_order=session`, its marker was saved without them.
- **Cause.** Stores counted for the jobs that had sent a request on a mappable handle. A store to a cached page sends none.
- **Fix.** The mount no longer guesses who has stored.
  - Each exclusive release collects the stores to all mappings.
  - A file with stores is in the write order of all sessions.
  - A lock guards the stores to all mappings that its user or root has opened. After its loss, that holds only for the handles that existed then.
- **Not chosen.** `/proc/PID/maps` misses a process that has exited, or that gets the descriptor later. If a lock guarded the mappings of all users,
  each user's unlock on full disks would fence the programs of all others.
- **Cost.** An unrelated program of the same user, or of root, gets `SIGBUS` and a conflict copy if it has unsaved stores when a lock is lost, or when an
  exclusive one is released on full disks. An exclusive release commits the stores of other jobs. Its time was not measured.
- **What remains.** A descriptor that one ordinary user passes to another, who only stores to cached pages.
- **Test.** `tests/cases/daemon_stores_escape_lock.py`, `tests/cases/marker_precedes_stores_of_new_session.py`.
