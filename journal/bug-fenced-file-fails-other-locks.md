# The fencing of a mapping fails a lock on another file

Found by a model tester. Open.

- **Symptom.** As a mount continues after 17 s, `flock` on an unchanged file gives `EIO` in most runs. A second call succeeds.
  Before the [fix of evictions](bug-evicted-mapping-overwrites-saved-data.md), the first did too.
- **Cause.** By reading, `refresh_open_files` refreshes a mapped file of the process. Its rebase fences it, and the lock returns that error.
- **Suggested fix.** Ignore the error of a file that is fenced after its refresh, as for one that was fenced before.
- **Test.** `tests/cases/fenced_file_fails_other_locks.py`.
