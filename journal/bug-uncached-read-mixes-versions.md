# A read that bypasses the page cache mixes versions

Found by a model tester. Open.

- **Symptom.** One mount rewrites 4 MiB through `O_RDWR`. Another opens the file with `O_RDWR` and only reads. Over 80% of its `pread`
  calls returned bytes of several versions, each in under 1 s. With `O_RDONLY`, none did.
- **Cause.** The reader gets no claim, so its handle is direct, and the kernel splits the call into requests of 1 MiB. `read_file`
  moves the file to the current version in each. `PageReads` does not record direct reads either.
- **Suggested fix.** Refresh only in the first request of a system call, and record direct reads, so that other threads wait for them.
- **Test.** `tests/cases/uncached_read_mixes_versions.py`.
