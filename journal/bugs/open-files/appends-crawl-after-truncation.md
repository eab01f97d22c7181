# Appends stayed slow after another mount's truncation

Found by a model tester.

- **Symptom.** Twelve workers that each read and append made 4 appends a second instead of 500.
- **Cause.** An append at an excess size [waits for the running reads](reader-gets-zeros-after-truncation.md). A worker that was blocked in its own append counted as reading for 250 ms.
  Each queued append then took its offset from the excess size of the one before, so the state never ended.
- **Fix.** A thread that is blocked in a writing system call has ended its read. That alone gave about 90 appends a second, for 6 s. Reads now also wait until the queue of appends is empty, which restores the rate at once.
- **Correction.** A model tester found that loggers without any pause stayed at 30 appends a second instead of 2,000, because their queue never empties. A walker now
  [sends the size under the lock of the file](reader-gets-zeros-after-truncation.md), between two appends. `busy_appends_crawl_after_truncation.py` shows it.
- **Cost.** One short-lived thread for each such truncation. While several threads append without a pause after a truncation, each read waits up to 100 ms. A first version did so for a single thread too, whose queue never ends: its reader made 92 reads instead of 640.
- **Test.** `tests/cases/appends_crawl_after_truncation.py`, `a_thread_that_is_blocked_in_a_write_has_ended_its_read`.
