# A read beside another thread's `open` or `stat` can return pages of two versions (open, but narrower)

Listed as a limit of 0.2.0.

- **Symptom.** From the limits of P3.
- **Cause.** FUSE reports no end of a read that uses the page cache.
- **Fix.** Partial. Each `read` now starts with a request, and a refresh waits until 10 ms after it, as for a read that
  fetches pages. A reader that is slower than that, or a rebase in a commit, can still mix pages, like a read beside a write
  on ext4.
- **Failed attempt.** Direct I/O for all handles, with `FUSE_DIRECT_IO_ALLOW_MMAP` of Linux 6.6. A read of 128 MiB still mixed versions, because
  it takes many requests. The flag also applies to every handle, so two mounts could map one file for writing, which
  [loses SQLite's commits](page-coherence.md).
- **Cost.** A refresh can wait 10 ms more.
- **Test.** `tests/cases/read_mixes_versions.py` fails with reads of 128 MiB. With reads of 1 MiB, it passed for 20 s.
