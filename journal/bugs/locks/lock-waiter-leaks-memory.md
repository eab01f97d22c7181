# A mount grew while a process waited for a lock

Found by a model tester.

- **Symptom.** During a long `flock` wait, the mount kept memory for each file that it saw.
- **Cause.** Each request kept the table of the kernel's cached names from dropping old entries.
- **Fix.** The requests that can wait for any time (locks, `ioctl` and those on open files) do not use that table, and release it.
- **Cost.** None.
- **Test.** `tests/cases/lock_waiter_leaks_memory.py`.
