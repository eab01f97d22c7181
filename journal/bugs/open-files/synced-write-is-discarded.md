# A synced write was discarded

Found by a model tester.

- **Symptom.** Beside `stat` calls, about 1 write in 500 was lost although `pwrite`, `fsync` and `close` had succeeded.
- **Cause.** A buffer left the client's table when it had no handle, although a waiting lookup still referred to its released
  handle. A new handle then joined that buffer. The write order and the recalls find buffers through the table, so `fsync`
  saw no edits.
- **Fix.** The table has weak references, and a buffer leaves it in its destructor. So no buffer exists outside the table. Each
  barrier with a target also checks that buffer itself before it reports success.
- **Cost.** None.
- **Test.** `a_handle_that_joins_a_released_one_saves_its_edits`, `tests/cases/synced_write_is_discarded.py`.
