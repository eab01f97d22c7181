# `stat` kept the size of a `truncate` that had failed (open)

Found by a model tester.

- **Symptom.** In a partition, a `truncate` into missing data timed out. In 2 of 10 runs, `stat` on that mount showed its size for up to 27 s, although
  another mount had saved the file since. Six further runs passed.
- **Cause.** By reading: the edit is discarded under the version lock, which another commit that waits for the data can hold.
- **Why it is open.** No fix was tried.
- **Test.** `tests/cases/failed_truncation_keeps_its_size.py` fails in some runs.
