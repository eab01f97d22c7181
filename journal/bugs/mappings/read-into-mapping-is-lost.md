# A `read` into a shared mapping was lost

Found by a model tester.

- **Symptom.** `read`, `msync` and `close` succeeded, and up to 1 MiB of the file was zeros.
- **Cause.** The kernel pins the buffer of a direct read before the request. A recall dropped those pages, and the reply went into them.
- **Fix.** If mapped pages have come or gone since a thread's last direct read, the mount finds the buffer in `/proc`. If that is a shared mapping, it writes the data there
  too, and reads it back. See [the options](../../pinned-pages.md).
- **Cost.** Two reads in `/proc` for each such read, and two further copies for one into a mapping. Not measured.
- **Test.** `tests/cases/read_into_mapping_is_lost.py`, `tests/cases/read_of_other_mount_into_mapping.py`.
