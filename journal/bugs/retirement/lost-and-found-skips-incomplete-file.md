# Retirement dropped an archived version of a file that fell back to a later one

Found by a model tester.

- **Symptom.** After `gzip -k f`, a small rewrite that arrived and a large one that did not, the archived content was in no file.
- **Cause.** `lost+found` skipped all versions of an incomplete inode.
- **Fix.** It skips only those to which the file falls back, and their earlier stages.
- **Cost.** `lost+found` can hold more versions.
- **Test.** `tests/cases/lost_and_found_skips_incomplete_file.py`.
