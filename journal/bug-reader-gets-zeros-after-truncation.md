# A read that races another mount's truncation can return zeros (open, but rarer)

Found by a model tester.

- **Symptom.** Beside an appender of its own mount, 1 to 3% of reads had zeros past the end.
- **Cause.** A rebase during the read starts an invalidation, after which the kernel ignores the short reply and pads it to
  its old size.
- **Fix.** Partial. A read whose own commit shortens the file returns the earlier content. 1 of 6,341 reads still had zeros,
  probably after a rebase in another thread's commit, which waits for no read.
- **Cost.** None.
- **Test.** `tests/cases/reader_gets_zeros_after_log_truncation.py` fails in some runs.
