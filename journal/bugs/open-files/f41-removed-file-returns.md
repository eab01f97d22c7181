# After a remote write, a removed file returned, or returned at an old path

Found by a model tester.

- **Symptom.** A writer whose mount had read another site's version missed a later local unlink or remote rename.
- **Cause.** Its state was [no longer listed](f9-handles-split-after-remote-write.md), so it had no lease, and its
  record was purged.
- **Fix.** All states are listed and leased.
- **Cost.** None.
- **Test.** `removed_file_returns_after_remote_write.py`, `diverged_handle_misses_rename.py`.
