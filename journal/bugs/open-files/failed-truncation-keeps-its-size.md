# `stat` kept the size of an edit that had failed

Found by a model tester.

- **Symptom.** In a partition, a `truncate` into missing data timed out. In 2 of 10 runs, `stat` on that mount showed its size for up to 27 s, although
  another mount had saved the file since. After a process was killed in `close`, the same showed in every run.
- **Cause.** Edits are discarded under the version lock, which a commit that waits for data can hold. Until then `stat` added them to the node's attributes.
- **Fix.** `stat` leaves out abandoned edits. A `truncate` of a file without edits waits for its data before it makes the edit, and the first case did not fail again in 10 runs.
- **Cost.** None.
- **Test.** `tests/cases/abandoned_edit_keeps_its_size.py`. `failed_truncation_keeps_its_size.py` is the first case.
