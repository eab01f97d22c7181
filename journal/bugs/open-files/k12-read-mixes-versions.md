# A read beside another thread's `open` or `stat` returned pages of two versions

Listed as a limit of 0.2.0.

- **Symptom.** A read of 128 MiB began with one version and ended with the next.
- **Cause.** FUSE reports no end of a read that uses the page cache.
- **Fix.** Each `read` starts with a request. A refresh first waited until 10 ms after it, which a long or preempted read outlasts. It now also
  waits until each such thread has slept, or has used more processor time than a copy of the file takes. `/proc/TID/status` and `schedstat` show
  both without the right to trace, and are read only at a refresh. The thread's `syscr` would be exact, but must be read in each `read`.
- **Corrections.** A model tester found that a thread which computed after a short read of 1 GiB delayed a refresh by 2 s. Its ticks in user mode now end the wait.
  Under load the case failed once. By reading, a reader that slept while its request was queued had counted as finished; `wchan` now shows that state.
- **Limits.** A mount that has edits of the file does not wait, because the read can be waiting for their commit. Nor can it see threads of another
  PID namespace. Those reads, and one that sends no request for 2 s, can mix pages like a read beside a write on ext4.
- **Failed attempt.** Direct I/O for all handles, with `FUSE_DIRECT_IO_ALLOW_MMAP` of Linux 6.6. A read of 128 MiB still mixed versions, because
  it takes many requests. The flag also applies to every handle, so two mounts could map one file for writing, which
  [loses SQLite's commits](../../page-coherence.md).
- **Cost.** A refresh waits for running reads, for up to 5 s.
- **Test.** `read_mixes_versions` and `busy_reader_delays_refresh` in `tests/cases`.
  A model tester showed two limits with `read_mixes_versions_outside_pid_namespace` and `read_mixes_versions_beside_own_writer`, which are expected to fail.
