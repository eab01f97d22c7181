# A mount whose path has changed misses truncations

Found by a model tester, and fixed by a model fixer.

- **Symptom.** An ancestor of the mount point is renamed, or only a bind mount remains. After another mount has shortened an open file,
  `SEEK_END` gives the old size, and the next write saves 9,994 zeros. A lock before the seek avoids it.
- **Cause.** The thread that [lowers the kernel's size](seek-misses-truncation.md) opened the mount point by its first path.
- **Fix.** After a failed walk, each walker finds the mount by its device number in `/proc/self/mountinfo`.
- **Cost.** One read of that file for each failed walk.
- **Limit**, by reading. The bug remains if the mount's own namespace has no path to its root, as when only a bind mount of a subdirectory is left,
  or if another file system covers the first path.
- **Test.** `tests/cases/moved_mount_misses_truncation.py`.
