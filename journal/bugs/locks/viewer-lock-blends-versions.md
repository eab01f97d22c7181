# A viewer's lock makes an editor save a mix of two versions

Found by a model tester.

- **Symptom.** The editor's next write lands at its old offset in the version of another site, after zeros if that is shorter. 0.2.0 keeps both versions.
- **Cause.** The lock moves all handles of the mount, also one that has only read without a lock.
- **Fix.** The edit goes to the version that its handle last saw: see [the design](../../remote-version-views.md).
- **Failed first.** Leaving such a handle on its version made an idle SQLite connection split a database within one site, and was undone. The handles share one page cache.
- **Cost.** The edit is refused while another handle is using the new version.
- **Test.** `tests/cases/viewer_lock_blends_versions.py` and `viewer_lock_blends_longer_version.py`.
