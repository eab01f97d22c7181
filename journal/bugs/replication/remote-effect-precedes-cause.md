# A write was visible before the earlier stores of its process to a mapping

Found by a model tester.

- **Symptom.** In one of 61,164 cases of `write-order`, a mount read a remote effect, and then the old content of its cause. A read 55 ms
  later was right, and another mount of the writing site saw the right order. The records are gone.
- **Cause.** A call had the kernel write back only the mappings of its own process, and only at its start. A commit inside a `read`, `stat` or
  `write` had none written back. But each of them commits the edits of all threads, and so published a write without the stores that had preceded it.
  The checker's pattern beside a busy log gave 9 wrong effects of 186. The first guess, a stale lease or page at the reader, led to nothing.
- **Fix.** An edit is marked if another file of the mount can have stores. Before a commit of marked edits, the mappings of their writers are written back,
  and join the transaction. Writes to those files pause until the flush, because a steady writer would otherwise always be ahead.
  Writing back in each `write` would be simpler, but drops all pages of a mapping for each line of a log, and can deadlock on locked pages.
- **Limits.** A write-back can wait for a page that another edit, or a read from another site, has locked. Where that is possible, the commit
  goes on after eight attempts of 0.5 s. A commit inside a request on a mapped file cannot wait for that file's own stores. Stores to two
  mappings have no order, because the kernel reports none.
- **Regression.** A model tester found that two appends to mapped files waited 4 s for each other's locked pages. A request that blocks the write-back of its own
  file now skips the files of other such requests, whose stores it can therefore precede.
- **Cost.** While another file is open with `O_RDWR` and has cached pages, a commit reads `/proc/TID/maps` of its writers, and drops the pages that they map.
- **Test.** `write_precedes_mapped_stores`, `close_precedes_mapped_stores` and `mapped_files_stall_each_other` in `tests/cases`.
