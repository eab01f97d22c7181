# A command in a new session changed files after its parent had lost the lock

A known limit of the [fencing of jobs](../../lost-locks.md).

- **Symptom.** `flock --close lock setsid job` overwrote the next holder's save after a pause of its mount. Without `--close` it was fenced, because each of its children closed the locked descriptor.
- **Cause.** A lock guarded only the sessions that had used its handle.
- **Fix.** Before a change, a session joins the held and the lost locks of its ancestors' sessions. An orphan has no ancestors, so a thread that closes a locked descriptor, as at its exit,
  also adds the sessions that its children have or can get.
- **Cost.** While another job has a lock, the first change of a thread reads `/proc/PID/status` of each ancestor. An unrelated service fails too if a process of the
  lock's session has started it and is still its ancestor.
- **What remains.** An orphan whose parent had no descriptor of the lock, and that has made no change before its parent's exit. Nothing shows that it belongs to the job.
- **Test.** `tests/cases/new_session_outlives_lost_lock.py`, `tests/cases/daemon_outlives_lost_lock.py`.
