# Full disks refused an unlock, and `rm`

Found by a model tester.

- **Symptom.** A dead process kept its lock, and one idle writer made every `rm` of its mount fail after an `ls -l`.
- **Cause.** `SetLocks` was refused like any write. A refused file that had been observed was a dependency of every call.
- **Fix.** `SetLocks` may use the reserve, like deletes. A removal waits for a refused file only if its process, or an
  ancestor, wrote it.
- **Cost.** None.
- **Test.** `tests/cases/full_disks_leak_lock.py`, `tests/cases/delete_on_full_disk.py`.
