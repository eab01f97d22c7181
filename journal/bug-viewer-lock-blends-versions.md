# A viewer's lock makes an editor save a mix of two versions

Found by a model tester.

- **Symptom.** The editor's next write lands at its old offset in the version of another site, after zeros if that is shorter. 0.2.0 keeps both versions.
- **Cause.** By reading, the lock moves all handles of the mount, also one that has only read without a lock.
- **Fix.** Open. Leaving such a handle on its version made an idle SQLite connection split a database within one site, and was undone. The handles share one page cache.
- **Cost.** None.
- **Test.** `tests/cases/viewer_lock_blends_versions.py` and `viewer_lock_blends_longer_version.py`, which are expected to fail.
