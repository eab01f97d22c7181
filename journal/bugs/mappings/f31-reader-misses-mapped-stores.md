# A reader missed the unmapped stores of a paused mount

Found by a model tester.

- **Symptom.** A read returned the old bytes after 5 s, and the stores appeared later.
- **Cause.** Readers stopped waiting for a silent claimant 10 s before its claim ended.
- **Fix.** They poll until it answers or the claim ends, beyond the timeout of a call. A new leader still does not wait for
  claims that it has not learnt.
- **Open.** `tests/cases/new_leader_misses_mapped_stores.py` shows that, and fails. A model fixer built a new leader that treats every file as claimed for the 15 s
  of a claim. The case passed, but rewriting 8 files after the stop of a node took up to 14.7 s instead of 0.1 s, where P1 promises 2 s. With 3 s, the time in which
  a running claimant returns, it took up to 2.7 s, and the case failed. Neither was kept. Two other fixes were not built.
  A stored claim costs two log writes for each `O_RDWR` open, and the
  claims of dead mounts would outlast failovers. Committing each write-back would publish some pages of a mapping before earlier stores to others.
- **Cost.** A killed mount delays the readers of the files that it had open with `O_RDWR` by 15 s instead of 5 s.
- **Test.** `a_silent_claimant_delays_readers_once_and_is_fenced`, `tests/cases/reader_misses_mapped_stores.py`.
