# `SEEK_END` missed another mount's truncation

Found by a model tester.

- **Symptom.** After another mount had shortened an open file, a seek to its end and a write saved 10,990 zeros. The offset after an
  append was too high even under a lock. A new mode was missed in the same way.
- **Cause.** The invalidation made the kernel ignore the size in the reply that waited for it, and no notification lowers the size.
- **Fix.** Before it drops the pages of a shortened file, or of one with a new mode or owner, the mount has a thread of its own look that file up under a hidden name. The kernel
  takes the size from that reply. Replying before the invalidation, as on old kernels, is safe only while one thread uses the file.
- **Cost.** One more thread, and at least 1 ms for each such change. The lookup is given up after 0.5 s, as when the root stays locked.
- **Test.** `seek_to_end_misses_truncation`, `seek_misses_truncation_after_growth`,
  `descriptor_misses_chmod_after_write` and `offset_after_locked_truncation` in `tests/cases`.
