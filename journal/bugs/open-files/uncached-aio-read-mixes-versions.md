# An uncached read by `io_submit` mixes versions

Found by a model tester. Open.

- **Symptom.** Over 80% of the reads of 4 MiB through `O_RDWR` mix versions while another mount rewrites the file. With `O_RDONLY`, none does.
- **Cause.** `SystemCall::is_read` excludes `io_submit`, and `syscr` does not count it, so each request refreshes the file.
- **Suggested fix.** Read the `iocb` as for appends, and refresh only in the request at its first offset.
- **Test.** `tests/cases/uncached_aio_read_mixes_versions.py`.
