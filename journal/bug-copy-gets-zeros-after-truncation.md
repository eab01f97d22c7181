# `cp` saves zeros that its source never had

Found by a model tester.

- **Symptom.** Another mount appends to a log and truncates it to 5,000 bytes in turn. 10 of 4,282 copies had 15,000 bytes, with zeros
  from 5,000 to the end of that page (C21). `cp` succeeded. No copy by `dd` had zeros, nor did one of a sole copier.
- **Cause.** Not confirmed. `copy_file_range` and `sendfile` start with no request that names the handle, so they skip `admit_cached_read` and
  `wait_for_lowered_size`. Another process's `open` can move the file meanwhile, and the padded last page of the short version meets the size of a long one.
- **Open.** No fix has been tried.
- **Test.** `tests/cases/copy_gets_zeros_after_truncation.py`. `sendfile` returned zeros in 3 of 210 such calls.
