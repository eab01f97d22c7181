# A read-only mount removed a file

Suspected by a model tester, from reading.

- **Symptom.** `MountControl::remove_unchanged_file` succeeded on a mount with `--read-only`.
- **Cause.** The mount left that flag to the kernel, which does not apply it to `ioctl`.
- **Fix.** The command fails with `EROFS`. The mount does not learn of a read-only bind mount or remount.
- **Cost.** None.
- **Test.** `a_read_only_mount_removes_no_file_through_its_control_interface`.
