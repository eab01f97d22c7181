# An append with over 256 buffers was split

Found by a model tester.

- **Symptom.** About 6% of the records of a `writev` were interleaved with another mount's.
- **Cause.** A direct request holds 256 buffers of any length, but only a long one counted as unfinished.
- **Fix.** Each direct append of 256 bytes or more is unfinished [until its system call returns](k1-append-is-split.md).
  Beside `tail -f` that first stalled appends for 2 s: the system call waited for a page whose read waited for the commit.
  Such a read now waits only 20 ms.
- **Cost.** One read of `/proc` for each such append.
- **Test.** `tests/cases/vectored_append_is_split.py`.
