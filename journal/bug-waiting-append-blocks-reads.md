# An append that waited for another site blocked reads of local bytes

Found by a model tester.

- **Symptom.** A read of bytes that had arrived took 45 s beside an `O_RDWR | O_APPEND` write to the same file.
- **Cause.** Each read waited for any earlier cached write, whatever its offset. By reading, a new `open` also waits for the page that the append keeps locked.
- **Fix.** A read that ends before the write does not wait. The `open` still does, as in 0.2.0; no fix was tried.
- **Cost.** None.
- **Test.** `tests/cases/waiting_append_blocks_open_reader.py`, and `waiting_append_blocks_local_read.py`, which is expected to fail.
