# Two writers of one site forked after a remote write

Found by a model tester, as a regression of [the views](remote-version-views.md).

- **Symptom.** Two `flock` holders on two mounts of one site missed each other's writes for good, and no version had all.
  So did two writers that read before each write, without locks.
- **Cause.** A handle that had once read without a lock started a version beside its base, even if that was its own site's.
  The test for the origin had been removed, because an unlocked append on the same mount satisfied it too.
- **Fix.** The test is back. It applies once the state has received a version of this site or has had a locked edit.
- **Cost.** After such a write, an editor that saves its old buffer under a lock replaces the remote bytes, as on a local disk.
- **Test.** `lock_holders_of_one_site_fork.py`, `rereading_writers_of_one_site_fork.py`.
