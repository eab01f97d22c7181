# A read that waited for another site blocked changes of the root

Found by a model tester.

- **Symptom.** After a remote truncation of that file, `mkdir` in the root took 32 s, and a read of another shortened file 2 s.
- **Cause.** The [lookup that lowers the size](seek-misses-truncation.md) holds the lock of the root, and the kernel made it wait for the locked pages of the read. The only walker was then busy too.
- **Fix.** The kernel is made to ignore the attributes of that lookup. The walker then calls `fstat`, which holds no lock. A walker that waits for pages is replaced by a new thread,
  at once if their read has stalled. A model tester showed that a wait of 0.5 s for each such file added up to 7 s.
- **Cost.** One more request for each lowered size, and one thread for each file on which that waits.
- **Test.** `stalled_read_blocks_root` and `stalled_reads_delay_local_read` in `tests/cases`.
