# An appender's truncation drops an unread line of another site

Found by a model tester.

- **Symptom.** No conflict copy remains. 0.2.0 keeps the line.
- **Cause.** A reader's `fstat` moves the appender to the remote version, and its next save makes that base count as local.
- **Fix.** The handle remembers that it has not read the line, whichever site saved last: see [the design](../../remote-version-views.md).
- **Cost.** Its first truncation leaves a conflict copy, even if another process has read the line.
- **Test.** `tests/cases/append_lets_truncation_drop_remote_version.py`.
