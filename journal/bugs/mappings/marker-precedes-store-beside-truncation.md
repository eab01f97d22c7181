# A marker was visible before an earlier store to a mapping that was being truncated (partly open)

Found by a model tester.

- **Symptom.** A process stored to a mapping and wrote a marker. Another site showed only the marker, for up to 5 s.
- **Cause.** A truncation or a locked page blocks the write-back of its file. To avoid deadlocks, every call skipped a file that was being truncated. Since the
  [fix for two appenders](../replication/remote-effect-precedes-cause.md), many also skipped one with a locked page. And the truncation itself committed the marker, as an earlier edit.
- **Fix.** The mount records which file each call blocks and which it waits for, and skips a file only if that wait would close a cycle. A call that has skipped
  a file leaves the later writes of its storing processes unsaved, unless it evidently depends on them.
- **Limits.** If it does, as when one process stores, writes the marker and then truncates, no order is possible: the truncation must be saved before it returns,
  and the stores cannot be. A truncation can now precede the unsaved write of an unrelated process that has mapped the truncated file.
- **Regression.** A model tester found that a truncation then preceded a write that its process had read, although the writer had mapped nothing. Only the writer's own
  mapping now defers its file, and a read counts as evidence for a truncation too. `tests/cases/truncation_precedes_write_that_it_read.py` shows it.
- **Open.** A model tester showed that the marker is left out only while the mapped file has no unsaved write-back. Otherwise the commit holds earlier stores of the same process, which can
  follow earlier writes of the marker, so either choice breaks an order. A read that commits an append to the mapped file does the same. An exact fix must write back at each write
  of a process that has a mapping, and so drop all its pages each time. That was not built. `tests/cases/marker_precedes_store_beside_second_change.py` fails. So does `mapped_marker_precedes_store.py`, where both files are mapped.
- **Cost.** The changes of a process that has mapped a file wait for a running truncation of it, for up to 60 s.
- **Test.** `tests/cases/marker_precedes_store_beside_truncation.py`. A first version truncated in a loop and passed without the fix, because the next truncation saved the stores at once.
