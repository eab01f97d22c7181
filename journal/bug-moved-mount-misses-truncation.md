# A mount whose path has changed misses truncations

Found by a model tester. Open.

- **Symptom.** An ancestor of the mount point is renamed, or only a bind mount remains. After another mount has shortened an open file,
  `SEEK_END` gives the old size, and the next write saves 9,994 zeros. A lock before the seek avoids it.
- **Cause.** The thread that [lowers the kernel's size](bug-seek-misses-truncation.md) opens the mount point by its first path.
  `send_size` returns `true` although that walk has failed.
- **Suggested fix.** After a failed walk, find the mount by its device number in `/proc/self/mountinfo`. If no mount shows its root,
  send the reply before the invalidation, as on old kernels.
- **Test.** `tests/cases/moved_mount_misses_truncation.py`.
