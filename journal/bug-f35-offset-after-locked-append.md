# The offset after a locked append was wrong

Found by a model tester.

- **Symptom.** Two mounts that appended in turn under a lock got the offsets 10, 10, 20, 20.
- **Cause.** The kernel was told no new size if the file had no readable handle.
- **Fix.** It is told after each rebase. No notification lowers the kernel's size, so after another mount's truncation the
  offset is right only after an `fstat`.
- **Cost.** One notification for each rebase of a write-only file.
- **Test.** `tests/cases/offset_after_locked_append.py`.
