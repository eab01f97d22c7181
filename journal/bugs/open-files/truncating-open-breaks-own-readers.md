# A read that races an `O_TRUNC` of its own mount returns zeros or `EIO`

Found by a model tester.

- **Symptom.** On one mount, 34 of 17,337 reads of a log had zeros beside `: > log`, and none beside `ftruncate` (C21).
  With an `O_DSYNC` appender, 6 of 5,299 reads also gave `EIO`, which none did at `eb74367`.
- **Cause.** From reading: [the wait for a truncation](reader-gets-zeros-after-own-truncation.md) covers only `set_attributes`.
  `open_file` calls neither `start_truncation` nor `finish_truncation`, so the kernel pads a short read to its old size.
  An append at the old size also starts the locked size, during which a padded page fails.
- **Attempt.** Both calls around the truncation of an open, with the wait for invalidations before it, left 22 of 119,784 reads with zeros instead of 140 of 51,768,
  and did not affect the `EIO`. It was undone: a running truncation also counts as holding back the write-back of mappings, which an open does not.
- **Open.** Unlike `truncate`, an open does not hold the lock of the file, so an append can raise the kernel's size again.
- **Test.** `tests/cases/truncating_open_breaks_own_readers.py`, also with `APPEND_FLAG=O_DSYNC`.
