# An interrupted renewal left a key that did not match its certificate

Found by a model tester.

- **Symptom.** `certificate export` copied that pair to a machine without an error.
- **Cause.** `certificate renew` replaces two files, one after the other.
- **Fix.** The export compares them, and asks for another renewal.
- **Cost.** None.
- **Test.** `tests/cases/export_after_interrupted_renewal.py`.
