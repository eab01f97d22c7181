# A signal failed an uncontended lock

Found by a model tester.

- **Symptom.** In a program with a `SIGCHLD` handler, `flock` failed with `EINTR` although nobody held the lock.
- **Cause.** Any signal ended a blocking request, also during its first round trip.
- **Fix.** Until its first attempt has failed, only a fatal signal ends it.
- **Cost.** A contended lock makes one more attempt. In an outage, a handled signal ends the wait only after 12 s.
- **Test.** `tests/cases/signal_fails_uncontended_lock.py`.
