# An aborted mount kept the locks of dead programs

Found by a model tester. It came with the fix for [an ending mount](ending-mount-drops-kept-edits.md), and was never released.

- **Symptom.** After `umount --force` with an unsavable edit, no other mount got the locks of its programs. The process stayed even after the removal of the unsavable file.
- **Cause.** The kernel sends no `RELEASE` after an abort. So the handles stayed open while the process waited for its edits. Their locks were renewed, and the edits never counted as kept.
- **Fix.** At the end of the connection, the mount interrupts the waits for locks, and releases all handles.
- **What remains, by reading.** A lock whose grant is in flight at the abort can last as long as the process.
- **Test.** `tests/cases/aborted_mount_keeps_locks.py`.
