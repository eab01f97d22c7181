# A read under a lock returned zeros past the end

Found by a model tester.

- **Symptom.** After another mount had shortened a file, an append and a read returned 4,096 bytes of a file of 20.
- **Cause.** The kernel appended at its old size. The invalidation that follows cannot be awaited in a cached write, and made
  the kernel ignore the end of the next read.
- **Fix.** Each `read` [asks for the attributes](../open-files/f29-held-reader-misses-cause.md), which waits for that invalidation.
  `fallocate` on a direct handle waits too.
- **Cost.** As there.
- **Test.** `tests/cases/zeros_after_locked_append.py`.
