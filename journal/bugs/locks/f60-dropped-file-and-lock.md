# A dropped `File` was not saved, and a dropped `try_lock` kept its lock

Found by a model tester.

- **Symptom.** A program that returned without `close` left an empty file. A lock whose future was dropped just after the
  grant stayed held.
- **Cause.** `run_with_router` dropped the background commit. The lock task checked for its caller only before it sent the
  result.
- **Fix.** `run_with_router` waits up to 15 s for such commits and unlocks. The task gives a lock back unless its caller
  acknowledges it.
- **Cost.** None.
- **Test.** `tests/cases/dropped_file_is_not_saved.py`, `tests/cases/dropped_try_lock_keeps_lock.py`.
