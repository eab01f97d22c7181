# An appender's truncation drops an unread line of another site

Found by a model tester.

- **Symptom.** No conflict copy remains. 0.2.0 keeps the line.
- **Cause.** By reading, a reader's `fstat` moves the appender to the remote version, and its next save makes that base count as local.
- **Fix.** Open, and not tried yet.
- **Cost.** None.
- **Test.** `tests/cases/append_lets_truncation_drop_remote_version.py`, which is expected to fail.
