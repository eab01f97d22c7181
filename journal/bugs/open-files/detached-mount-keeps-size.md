# A detached mount kept an outdated size

Found by a model tester.

- **Symptom.** After `umount --lazy`, `splice` ended at the former size of a file, or returned zeros.
- **Cause.** Without a control descriptor, the mount left the size to the next attribute reply, which `splice` and mappings do not ask for.
- **Fix.** It raises the size by a notification. After a truncation, it fails the fills that the kernel would pad.
- **Cost.** Those fail until the file has been closed on that mount.
- **Test.** `tests/cases/detached_mount_keeps_outdated_size.py`.
