# The documented backup omitted the chunk directories

Found by a model tester.

- **Symptom.** `restore node` and `fsck` succeeded, and most files gave `EIO`.
- **Cause.** The documents named only data directories, and `restore node` skipped a missing chunk directory silently.
- **Fix.** The documents name both, and `restore node` refuses a node whose chunk directory does not exist.
- **Cost.** None.
- **Test.** `tests/cases/restored_cluster_lacks_chunk_directories.py`.
