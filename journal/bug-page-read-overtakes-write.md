# A mapping undid a write of its own mount

Found by a model tester's stress program.

- **Symptom.** Beside stores to the same page and saves of another mount, 21 writes were undone in 8 s.
- **Cause.** Since each write [reads `/proc`](bug-f56-per-call-append-flag.md), later requests overtook it. The kernel dropped the written page
  and read the old bytes again. A store made that page dirty, and its write-back replaced the write.
- **Fix.** A read waits until the client has the cached writes that arrived before it.
- **Cost.** That wait.
- **Test.** `tests/cases/page_read_overtakes_write.py`.
