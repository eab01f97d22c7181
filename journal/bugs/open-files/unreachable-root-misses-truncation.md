# A mount without a path to its root misses truncations

Found by a model tester. Open.

- **Symptom.** Only a bind mount of a subdirectory remains, a tmpfs covers the first path, or the mount is lazily unmounted. After another
  mount's truncation, `SEEK_END` gives the old size, and the next write saves 9,994 zeros.
- **Cause.** `run_walk` finds no path to the root. If the first path is covered, `mountinfo` still lists it, so no other path is tried.
- **Suggested fix.** Try the other paths if the first leads to another device. If all fail, send the reply before the invalidation, as on old kernels.
- **Test.** `tests/cases/unreachable_root_misses_truncation.py`.
