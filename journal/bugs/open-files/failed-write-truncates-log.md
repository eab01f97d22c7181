# A failed asynchronous write truncated the appends of other mounts

Found by a model tester.

- **Symptom.** With the [other causes](per-call-append-overwrites.md) fixed, `uring_append_overwrites_append_of_own_mount` still lost 3 to 39 records in a round, without any fragment.
- **Cause.** After an asynchronous or `O_DIRECT` write has failed to extend a file, the kernel sends a truncation to its own size. That waited for the
  delegation, and then removed what others had appended. Any error has that effect. The first guesses, an outdated base and a further unrecorded size, were wrong:
  a trace showed the size fall between a grant and the next write.
- **Fix.** A truncation has no effect if it follows a failed write of its thread, is to a size that the kernel can have had, and the thread is not
  known to be in `ftruncate`.
- **Cost.** Such an `ftruncate` by a thread that the mount may not trace [fails once](rollback-of-failed-write-is-ignored.md).
- **Test.** `tests/cases/uring_append_overwrites_append_of_own_mount.py`, and `failed_direct_write_truncates_file.py`, in which a quota refuses the write.
