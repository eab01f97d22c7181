# A lock showed stale bytes

Found by a model tester.

- **Symptom.** A lock missed another mount's stores after `munmap`, and a write of its own site that another site had
  appended to.
- **Cause.** Only `Open` and `GetAttributes` waited for a claimant. A writable handle never followed a remote version, even
  one that had replaced its own line.
- **Fix.** Each lock reads the attributes. The first lock on a file without unsaved edits moves it to the visible version if
  its base was overwritten. A concurrent version is still never blended in.
- **Cost.** One read for each lock.
- **Test.** `tests/cases/lock_misses_unmapped_stores.py`, `tests/cases/lock_misses_write_of_own_site.py`.
