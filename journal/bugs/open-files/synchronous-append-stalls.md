# An `O_DSYNC` append stalled for 2 s beside other calls

Found by a model tester.

- **Symptom.** A log writer and a reader or `mkdir` of its mount waited for each other.
- **Cause.** A commit [waited for the append's system call](k1-append-is-split.md) to return, whose `FSYNC` waited for
  that commit.
- **Fix.** A `sync` first marks its own thread's append as finished.
- **Cost.** None.
- **Test.** `tests/cases/reader_stalls_synchronous_append.py`, `tests/cases/mkdir_stalls_synchronous_append.py`.
