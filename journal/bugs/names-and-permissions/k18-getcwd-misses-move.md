# `getcwd` misses another mount's move

Found by reading the documented limits.

- **Symptom.** It returns the old path until a process of the mount looks up the new one.
- **Cause.** The kernel answers from its dentries. The call returns at once while the mount is stopped with `SIGSTOP`, so
  it sends no request.
- **First attempt.** No FUSE notification moves a dentry; only a lookup of the new path does. A process that made those lookups every 10 ms
  was tried on Linux 7.3. The path was then right 100 ms after each of 50 renames, and wrong directly after all of them. To be right, a
  rename would have to wait for every mount that has the directory cached, including those that are stopped or cut off.
- **Fix.** The mount makes that lookup for the working directories of its host: see `journal/working-directories.md`.
- **Test.** `getcwd_misses_move.py`.
