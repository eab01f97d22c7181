# The fencing of a mapping fails a lock on another file

Found by a model tester, and fixed by a model fixer.

- **Symptom.** As a mount continues after 17 s, `flock` on an unchanged file gives `EIO` in most runs. A second call succeeds.
  Before the [fix of evictions](../mappings/evicted-mapping-overwrites-saved-data.md), the first did too.
- **Cause.** By reading, `refresh_open_files` refreshes a mapped file of the process. Its rebase fences it, and the lock returns that error.
- **Fix.** The refresh is retried after `LocksLost`, at most once per open file. The retry skips a fenced file, and still refreshes one whose
  commit group had a fenced member.
- **Cost.** One more call for such a file.
- **Test.** `tests/cases/fenced_file_fails_other_locks.py`.
