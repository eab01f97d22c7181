# A change skipped the stores to a file that was being truncated

Found by a model tester.

- **Symptom.** Another site saw a marker up to 5 s before the store that preceded it.
- **Cause.** A truncation blocks write-backs. Each collection of stores skipped such a file, although only the commit of a truncation must.
- **Fix.** Other commits, releases of locks and the calls of other mounts wait for the truncation, and keep the next one out by the inode lock.
  The commit of a truncation by path still cannot have those stores, so they follow it at once.
- **Cost.** A change waits for the truncation of a mapped file, unless that needs remote data. Not measured.
- **Test.** `tests/cases/marker_precedes_stores_beside_truncation.py`, `tests/cases/other_mount_misses_store_beside_truncation.py`.
