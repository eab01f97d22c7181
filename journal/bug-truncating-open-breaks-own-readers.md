# A read that races an `O_TRUNC` of its own mount returns zeros or `EIO`

Found by a model tester.

- **Symptom.** On one mount, 34 of 17,337 reads of a log had zeros beside `: > log`, and none beside `ftruncate` (C21).
  With an `O_DSYNC` appender, 6 of 5,299 reads also gave `EIO`, which none did at `eb74367`.
- **Cause.** From reading: [the wait for a truncation](bug-reader-gets-zeros-after-own-truncation.md) covers only `set_attributes`.
  `open_file` calls neither `start_truncation` nor `finish_truncation`, so the kernel pads a short read to its old size.
  An append at the old size also starts the locked size, during which a padded page fails.
- **Suggested fix.** Make both calls around the truncation of an open. The `EIO` may need more.
- **Test.** `tests/cases/truncating_open_breaks_own_readers.py`, also with `APPEND_FLAG=O_DSYNC`.
