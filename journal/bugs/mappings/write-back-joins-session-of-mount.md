# The session that started a mount failed for another job's mapping

Found by a model tester. It was new since 0.4.0.

- **Symptom.** A job in its own session mapped and locked a file, and then lost its lock or its stores. The next change of the session that had started the mount
  failed with `EIO`, and an unsaved append of that session to an unrelated file became a conflict copy.
- **Cause.** The mount starts write-backs itself. The request of a write-back can name the thread that has started it, and each thread that uses a handle adds its job to that handle.
  So the mount's own session became a job of the mapped file.
- **Fix.** A write-back that names a thread of the mount adds no job.
- **Test.** `tests/cases/dropped_stores_fail_session_of_mount.py`.
