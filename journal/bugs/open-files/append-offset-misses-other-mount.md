# The offset after an append misses the appends of another mount

Found by a model tester. Open.

- **Symptom.** Another mount appends 100 bytes and closes the file. After an append through an older `O_WRONLY` descriptor,
  `SEEK_CUR` gives 2 instead of 102. The saved file is right.
- **Cause.** As [after a truncation](../locks/f35-offset-after-locked-append.md), the kernel computes the offset from its own size before it
  sends a request.
- **Suggested fix.** Only a commit that waits for every mount with an appender could precede that. Calling `fstat` first avoids it.
- **Attempts.** A model fixer built three on Linux 7.3, for this case and `offset_after_truncation`, and kept none.
  - Each append refreshed the file, and told the kernel the size before its reply. The offsets stayed 2 and 404.
  - The same, but an append at the wrong offset failed with `EINTR`. Both cases passed, because Python repeats the call. The kernel does not: a C `write` returned -1.
  - A write-only appender took the claim on mappings, whose holder is refreshed after another mount's save. Both cases passed. But only one mount can hold it: two that
    appended 10 bytes in turn got 20, 20, 40, 40, 60, 60 instead of 20 to 70. A shared mapping on the other mount failed with `ENODEV`. A shared claim would change the protocol.
- **Test.** `tests/cases/append_offset_misses_other_mount.py`.
