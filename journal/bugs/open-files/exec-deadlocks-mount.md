# `execve` deadlocked a mount

Found by a model tester, on Debian's Linux 6.1.0-47.

- **Symptom.** A child hung in `execve` while its parent wrote files with `O_CLOEXEC`. Large reads on the mount then hung too.
- **Cause.** That kernel closes those files under a lock which a read of `/proc/PID/maps` needs. Each `close` started such a read,
  and left its thread blocked after a timeout, until no thread remained for the invalidation that the `close` waited for.
- **Fix.** These reads have a fixed number of permits, which a read keeps until its thread is free. `/proc/PID/io` takes the same
  lock, and is now read in the same way instead of on the event loop.
- **Cost.** While all permits are taken, files that can be mapped are written back as if they were.
- **Tests.** The unit test of `fuse/src/process_files.rs`. `tests/cases/exec_deadlocks_mount.py` can fail only on such a kernel.
