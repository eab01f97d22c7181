# An append that waited for another site blocked reads of local bytes

Found by a model tester.

- **Symptom.** A read of bytes that had arrived took 45 s beside an `O_RDWR | O_APPEND` write to the same file.
- **Cause.** Each read waited for any earlier cached write, whatever its offset. A new `open` also waited for the page that the append keeps locked.
- **Fix.** A read that ends before the write does not wait. An `open` during a cached write keeps the pages, which invalidations keep current while the file is open.
- **Cost.** None.
- **Test.** `tests/cases/waiting_append_blocks_open_reader.py` and `waiting_append_blocks_local_read.py`.
