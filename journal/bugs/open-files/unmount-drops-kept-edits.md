# `umount` dropped kept edits without an error

Found by a model tester.

- **Symptom.** On full disks, a shell's output was kept after its exit. `umount` succeeded, and the output was lost.
- **Cause.** Kept edits have no handle, so the kernel took the mount for unused.
- **Fix.** After a failed `close` or release, the mount holds a descriptor of itself until those edits are saved or dropped. `umount` then fails with `EBUSY`.
- **Cost.** `umount` fails until the next attempt to save them, up to 5 s after the fault has ended. An unmount between a `munmap` and the failure of its commit still succeeds.
- **Test.** `tests/cases/unmount_drops_kept_edits.py`.
