# `mount ./m/../m` did not replace a dead mount

Found by a model tester.

- **Symptom.** The command failed with `ENOTCONN`, although `mount ./m` worked.
- **Cause.** The kernel cannot resolve `..` in a dead mount, and the path was passed to `umount2` as typed.
- **Fix.** `NAME/..` is removed first, unless `NAME` is a symbolic link.
- **Cost.** None.
- **Test.** `tests/cases/dead_mount_with_parent_component.py`.
