# An uncached read from another PID namespace mixes versions

Found by a model tester. Open.

- **Symptom.** About 90% of the `pread` calls of 4 MiB through `O_RDWR` mix versions while another mount rewrites the file.
- **Cause.** The mount cannot read `/proc` for the caller, so each request of the call refreshes the file.
- **Suggested fix.** Without `/proc`, treat a request as a continuation if it starts where a full request of the handle has just ended, and accept
  or bound the stale read that this can give.
- **Test.** `tests/cases/uncached_read_outside_pid_namespace.py`.
