# A read that bypasses the page cache mixes versions

Found by a model tester, and fixed by a model fixer.

- **Symptom.** One mount rewrites 4 MiB through `O_RDWR`. Another opens the file with `O_RDWR` and only reads. Over 80% of its `pread`
  calls returned bytes of several versions, each in under 1 s. With `O_RDONLY`, none did.
- **Cause.** The reader gets no claim, so its handle is direct, and the kernel splits the call into requests of 1 MiB or 256 buffers. `read_file`
  moved the file to the current version in each. `PageReads` did not record direct reads either.
- **Fix.** A request continues a call if it starts where the thread's last one ended, and `syscr` in `/proc` is unchanged. Only the first request
  refreshes the file. Other threads wait for such a call as for a cached read.
- **Cost.** A direct read of 256 bytes or more reads one to three files in `/proc`. A caller that the mount may not trace still gets a refresh in each request.
- **Test.** `tests/cases/uncached_read_mixes_versions.py`, `tests/cases/stat_splits_uncached_readv.py`.
