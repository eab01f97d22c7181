# A full chunk disk that died counted as healthy

Found by a model tester.

- **Symptom.** 60 s after the last failed read `status` was healthy, and `ok-to-stop` let the last intact replica stop.
- **Cause.** Only a failed write started the verification of a disk, and a full disk gets none.
- **Fix.** A read that fails with an error of the system starts it too.
- **Cost.** None.
- **Test.** `tests/cases/dead_chunk_disk_counts_as_healthy.py`.
