# One user's unsavable file failed the calls of unrelated users

Found by a model tester.

- **Symptom.** In a partition, one user had edited a file whose data had not arrived. Another user's `flock log true` then
  fenced `log`, a file written by `mmap` gave `EIO` and stayed empty, and `mkdir` failed once the writing thread had exited.
- **Cause.** A thread without a lineage in `/proc` counted as related to every other. That covered threads that had exited,
  write-backs, releases, and a delegation with several releasers.
- **Fix.** The mount records the lineage of a thread when it writes or uses a locked handle. A write-back counts for the
  opener, a release for the last closer, and a delegation for each releaser. A file tells 256 writing threads apart, not 16.
- **Cost.** Each such thread costs one read of `/proc` for each ancestor, at most once a second.
- **Test.** `closed_flock_fences_unrelated_file.py`, `unsavable_file_fails_other_mappings.py`,
  `exited_writer_thread_blocks_other_users.py`, `script_log_blocks_delete_on_full_disk.py`.
