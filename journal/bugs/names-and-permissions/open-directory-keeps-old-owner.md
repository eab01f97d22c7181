# `fchmod` on an open directory or FIFO uses its old owner (open)

Found by a model tester.

- **Symptom.** After another mount's `chown`, the new owner's `fchmod`, `fchown` and `futimens` give `EPERM`. After a `chgrp`, `fchmod` drops the set-group-ID bit. An `fstat` ends it.
- **Cause.** The kernel decides these calls by the owner that it has, without a request. Only open regular files are [watched and refreshed](../../refreshes.md).
- **Fix left to try.** Watch open directories too, and give them control descriptors. Each `opendir` that lasts would then cost a report, and each change of a directory's owner a refresh.
  It cannot cover FIFOs or `O_PATH`, whose `open` sends no request. It was not built.
- **Test.** `tests/cases/open_directory_keeps_old_owner.py` is expected to fail.
