# The stores of a daemon escaped its lock and the write order

Found by a model tester.

- **Symptom.** A program mapped and read a file, and called `fork` and `setsid`. The child locked another file and stored. After a pause of its mount, or on full disks,
  the stores were committed under the next holder's lock. With `write_order=session`, its marker was saved without them.
- **Cause.** Stores counted for the jobs that had sent a request on a mappable handle. A store to a cached page sends none.
- **Fix.** The mount no longer relies on requests alone.
  - Each exclusive release collects the stores to all mappings.
  - A file with stores is in the write order of all sessions.
  - The loss of a lock rejects the unsaved stores of its user, and [the stores to the files that its job uses](lost-lock-fences-other-mappings.md).
  - A release that leaves stores unsaved rejects those of the files that `/proc/TID/maps` lists for its thread, beside those of its jobs.
- **Failed first.** A release also rejected all stores of its user and of root. A model tester showed that any user's unlock then killed a service of root, in a partition too.
  Its conflict copy lacked remote bytes, and was given up. Such a copy is now repeated, as on full disks.
- **Not chosen.** `/proc/PID/maps` misses a process that has exited, or that gets the descriptor later. So the loss of a lock does not rely on it alone.
- **Cost.** An unrelated program of the same user gets `SIGBUS` and a conflict copy if it has unsaved stores when a lock is lost.
  An exclusive release commits the stores of other jobs. Its time was not measured.
- **What remains.** A descriptor that one ordinary user passes to another, who only stores to cached pages. And stores that a release cannot save, if the mount may not trace its thread,
  or if another process of the job has made them, and no request has named that job.
- **Test.** `tests/cases/daemon_stores_escape_lock.py`, `tests/cases/daemon_stores_outlive_unlock.py`, `tests/cases/unlock_fences_mapping_of_other_user.py`, `tests/cases/marker_precedes_stores_of_new_session.py`.
