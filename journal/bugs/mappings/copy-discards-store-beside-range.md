# A copy discards the stores to other bytes of its pages

Found by a model tester.

- **Symptom.** A `copy_file_range` to an unaligned offset lost the stores that a mapping of the same mount made meanwhile to the
  rest of that page. `msync` succeeded.
- **Cause.** After the reply, the kernel drops the range, rounded out to whole pages, without a write-back.
- **Fix.** If a mapping can be in use, such a copy gets `EOPNOTSUPP`, so the kernel reads and writes. This is checked again before
  the reply. Between the reply and the drop, an `O_RDWR` open waits. So does the first page fault of a mapping of the handle that
  copies. If the drop waits for that fault, `msync` reports a possible loss.
- **Cost.** Such a copy shares no chunks, and can mix versions of its source, as a `read` can. Its time was not measured.
- **Test.** `tests/cases/copy_discards_store_beside_its_range.py`, and three tests of copies in
  `crates/vfs/tests/mounts/mappings.rs`.

The first attempt refused every unaligned copy into a file with an `O_RDWR` handle. That needs no rule for fills, but ends the
sharing that `copy_file_range_shares_chunks.py` requires. The second refused only if the file had pages: beside a loop of copies,
`msync` then reported a possible loss in 4 of 8 runs of 4 s, and one store was lost. So any other `O_RDWR` handle counts too.
Holding back all fills until the end of the call is impossible, because the drop waits for their pages.
