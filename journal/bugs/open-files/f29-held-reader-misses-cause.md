# An open handle read old bytes after its process had seen their effect

Found by a model tester.

- **Symptom.** A reader saw the marker `done`, and then read the earlier content of the result through a descriptor that it
  held.
- **Cause.** The kernel served cached pages without a request, and a handle moved only at an `open`, `stat` or lock.
- **Fix.** The mount negotiates `FUSE_AUTO_INVAL_DATA`, so each `read` asks for the attributes first. So do direct reads and
  `SEEK_HOLE`. The kernel sends nothing before an access to a mapping, `splice` or `sendfile`, which stay close-to-open.
- **Cost.** One request to the mount for each `read`, which needs a node unless the mount has a lease. So cached pages fail
  in an outage, and the kernel drops a file's pages after each write to it.
- **Test.** `tests/cases/held_reader_misses_cause.py`. `mapping_misses_cause.py` shows the open part, and fails.
  `copy_file_range` within a mount [asks too](copy-gets-zeros-after-truncation.md), unless it starts at or past the size that the kernel has.
- **Attempts.** A model fixer built two on Linux 7.3, and kept neither.
  - Each lookup refreshed the readable files that its thread had opened. The case passed. The mapping stayed old if the marker was read through an open descriptor.
    A `stat` of an unrelated file took 15.0 s instead of under 10 ms while a stopped mount had claimed one of those files.
  - Read-only handles got `FOPEN_DIRECT_IO`, with `FUSE_DIRECT_IO_ALLOW_MMAP`. The mapping, `sendfile` and `splice` still gave the old bytes in the case,
    and now `copy_file_range` did too.
