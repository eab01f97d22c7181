# The offset after an append misses the appends of another mount

Found by a model tester. Open.

- **Symptom.** Another mount appends 100 bytes and closes the file. After an append through an older `O_WRONLY` descriptor,
  `SEEK_CUR` gives 2 instead of 102. The saved file is right.
- **Cause.** As [after a truncation](bug-f35-offset-after-locked-append.md), the kernel computes the offset from its own size before it
  sends a request.
- **Suggested fix.** Only a commit that waits for every mount with an appender could precede that. Calling `fstat` first avoids it.
- **Test.** `tests/cases/append_offset_misses_other_mount.py`.
