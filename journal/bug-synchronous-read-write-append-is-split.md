# An `O_RDWR | O_APPEND | O_DSYNC` append is split (open)

Found by a model tester.

- **Symptom.** With two such mounts, 28% of records with 401 buffers are torn.
- **Cause.** The mount without the claim has a direct handle, and must commit after each part, because the last is not
  marked.
- **Fix.** None was tried. [The page cache](bug-f37-synchronous-append-is-split.md) would let that mount map the file.
- **Cost.** None.
- **Test.** `tests/cases/synchronous_read_write_append_is_split.py` fails.
