# A mapping undid a write of its own mount

Found by a model tester's stress program.

- **Symptom.** Beside stores to the same page and saves of another mount, 21 writes were undone in 8 s.
- **Cause.** Since each write [reads `/proc`](../sync-and-lag/f56-per-call-append-flag.md), later requests overtook it. The kernel dropped the written page
  and read the old bytes again. A store made that page dirty, and its write-back replaced the write.
- **Fix.** A read waits until the client has the cached writes that arrived before it.
  One write in 30 runs was still undone, because the kernel unlocks the page before it queues the write. So a write is also applied to later
  write-backs, and drops its pages, if another thread has filled them since the previous write.
- **Cost.** That wait, and an invalidation of up to 10 ms in such a write.
- **Test.** `page_read_overtakes_write` and `write_beside_mapping_is_lost` in `tests/cases`.
