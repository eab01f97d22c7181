# The rollback of a failed write had no effect

Found by a model tester.

- **Symptom.** A program that the mount could not trace got `ENOSPC` from an `O_DSYNC` write. Its `ftruncate` succeeded, and the record was committed.
- **Cause.** The mount took it for [the kernel's own truncation](failed-write-truncates-log.md), and ignored it.
- **Fix.** A truncation that only removes bytes of the failed write is applied for any caller. Another one of an unknown caller fails with `EINTR`,
  unless it changes nothing.
- **Cost.** Such a caller repeats its `ftruncate` once.
- **Test.** `tests/cases/rollback_of_failed_write_is_ignored.py`.
