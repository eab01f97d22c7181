# A repeated `flock` released its lock in an outage

Found by a model tester.

- **Symptom.** A holder called `flock(LOCK_EX)` again during an outage of 13 s. Others held the lock before that call returned.
- **Cause.** After any failed attempt, `wait_for_lock` released the `flock`, as an upgrade must.
- **Fix.** It releases only after a conflict of an exclusive request.
- **Cost.** None.
- **Test.** `tests/cases/repeated_flock_releases_lock.py`.
