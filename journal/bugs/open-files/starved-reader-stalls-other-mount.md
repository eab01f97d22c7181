# A reader without a processor stalled another mount (partly open)

Found by a model tester.

- **Symptom.** Beside a `SCHED_IDLE` reader of a log, each `mkdir` of the appender's mount took up to 7.5 s.
- **Cause.** A change of size waited until each runnable reader had run, and the write order waits for that commit.
- **Fix.** The mount [skips a reader](../../preempted-readers.md#starved-readers) whose kernel stack shows that it holds no page.
- **Still open.** A reader that has a page is awaited, and so is every reader of an ordinary user's mount. Only the reader's own thread can release that page, and a wait that ended
  earlier would give it zeros. The case failed once after the fix, with a stall of 10 s, the longest wait for a running mount. That is probably this rest:
  90 s with a sampler of the reader's stack had no stall over 0.92 s to confirm it. So the case is an expected failure, although it usually passes.
- **Test.** `tests/cases/starved_reader_stalls_other_mount.py`, `only_known_stacks_exclude_a_page_read`.
