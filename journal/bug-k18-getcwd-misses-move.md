# `getcwd` misses another mount's move (open)

Found by reading the documented limits.

- **Symptom.** It returns the old path until a process of the mount looks up the new one.
- **Cause.** The kernel answers from its dentries. The call returns at once while the mount is stopped with `SIGSTOP`, so
  it sends no request.
- **Fix.** None. No FUSE notification moves a dentry. A mount could poll the location of every directory that the kernel
  has cached and look up the new paths, which would shorten the delay but not end it. It was not tried.
- **Test.** `getcwd_misses_move.py`, which is expected to fail.
