# An invalid mtime discarded a file's edits

Found by a model tester.

- **Symptom.** After `set_attributes` with 10^9 nanoseconds, `close` and unrelated calls failed.
- **Cause.** The time became that of the unsaved edits without a check.
- **Fix.** The client validates both times first.
- **Cost.** None.
- **Test.** `tests/cases/invalid_mtime_discards_edits.py`.
