# A mount kept the pages of a removed version

Found by a model tester.

- **Symptom.** After the visible version went from A to B and back, one mount still read B.
- **Cause.** `PageVersions` kept its record of A while a handle filled the pages with B.
- **Fix.** Each invalidation removes the record.
- **Cost.** None.
- **Test.** `tests/cases/pages_of_removed_version_are_kept.py`.
