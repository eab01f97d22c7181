# `copy_file_range` ignored `O_SYNC`

Found by a model tester.

- **Symptom.** The bytes were missing after the mount was killed.
- **Cause.** The request has no flags, and the kernel sends no `fsync` after it. `fallocate` had the same gap.
- **Fix.** The handle records the flag, and both calls commit before they return.
- **Cost.** One commit for each such call.
- **Test.** `tests/cases/synchronous_copy_is_lost_with_mount.py`.
