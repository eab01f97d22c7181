# A read that races another mount's truncation can return zeros (open, but rarer)

Found by a model tester.

- **Symptom.** Beside an appender of its own mount, 1 to 3% of reads had zeros past the end.
- **Cause.** A rebase during the read starts an invalidation, after which the kernel ignores the short reply and pads it to
  its old size.
- **Fix.** Partial. A read whose own commit shortens the file returns the earlier content. 1 of 6,341 reads still had zeros,
  probably after a rebase in another thread's commit, which waits for no read.
- **Second attempt.** The mount [lowers the kernel's size](bug-seek-misses-truncation.md), and fills pages from the longer version until
  then. In 18 runs, 1 of about 22,000 reads had zeros, against 3 of 1,437 in a run before. By reading, an append that took its offset
  from the old size raises the size again when it returns. Only [direct reads](bug-k12-read-mixes-versions.md) do not depend on it.
- **Cost.** That of the lookup.
- **Test.** `tests/cases/reader_gets_zeros_after_log_truncation.py` fails in some runs.
