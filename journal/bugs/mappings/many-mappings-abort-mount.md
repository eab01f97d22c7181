# A mount aborted beside 16,000 mapped files, and then never ended

Found by a model tester.

- **Symptom.** One `mkdir` started a thread for each mapped file, until the process aborted. After any abort, the process and its callers could hang, even after SIGKILL.
- **Cause.** A change collected the stores to all mappings at once, and the pool of control threads had no limit. Before a core dump, the kernel waits for all threads, and
  only then closes `/dev/fuse`. A control thread was waiting for a reply.
- **Fix.** A change collects 64 files at a time, and the pool has at most 4,096 threads. Signals that dump core end the process by `_exit`.
- **Not chosen.** `PR_SET_DUMPABLE` also hides the process from its own user's tools.
- **Cost.** A mount leaves no core dump, and no message after a stack overflow.
- **Test.** `tests/cases/many_mappings_exhaust_mount_threads.py`, `tests/cases/aborted_mount_blocks_its_jobs.py`.
