# An `O_RDWR | O_APPEND | O_DSYNC` append was split

Found by a model tester.

- **Symptom.** With two such mounts, 28% of records with 401 buffers were torn.
- **Cause.** The mount without the claim has a direct handle, and committed after each part, because the last is not
  marked.
- **Fix.** The mount [reads the length of the call](stalled-append-is-split.md), and commits before the reply to its last part.
- **Cost.** If the kernel cuts such a call short, as for an invalid buffer or `RLIMIT_FSIZE`, its bytes are committed just after it returns.
- **Test.** `tests/cases/synchronous_read_write_append_is_split.py`.
