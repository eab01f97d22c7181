# Two writers of one site forked after a remote write

Found by a model tester, as a regression of [the views](../../remote-version-views.md).

- **Symptom.** Two `flock` holders on two mounts of one site missed each other's writes for good, and no version had all.
  So did two writers that read before each write, without locks.
- **Cause.** A handle that had once read without a lock started a version beside its base, even if that was its own site's.
  The test for the origin had been removed, because an unlocked append on the same mount satisfied it too.
- **Failed.** Bringing the test back [dropped remote versions](site-update-drops-remote-version.md).
- **Fix.** Keeping a version [no longer forks the site](kept-version-forks-its-site.md).
- **Cost.** The unread version stays as a conflict copy.
- **Test.** `lock_holders_of_one_site_fork.py`, `rereading_writers_of_one_site_fork.py`.
