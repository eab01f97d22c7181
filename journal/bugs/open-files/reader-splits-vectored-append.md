# A reader split a vectored append

Found by a model tester.

- **Symptom.** Beside a follower, 3 to 6% of records with 401 buffers were torn.
- **Cause.** After [20 ms](vectored-append-is-split.md), a read took an unfinished direct append for complete, and
  committed it.
- **Fix.** It now reads without the commit. So that this stays rare, a direct append to a file with readers checks in `/proc`
  whether its system call can have further parts.
- **Cost.** One more read of `/proc` for such an append of 256 bytes or more.
- **Test.** `tests/cases/reader_splits_vectored_append.py`.
