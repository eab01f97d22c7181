# An idle writer froze its mount's readers

Found by a model tester.

- **Symptom.** `tail -f` missed another site's appends while any process of its mount had the file open for writing.
- **Cause.** The handles of a file share one size and one page cache in the kernel, and a writer stays on its own version.
- **Fix.** If all writers only append and the other site has replaced their last version, a reader moves them all to the
  new one. Any other writer still keeps the readers that were opened before the remote write: moving it would blend two
  versions, and `getattr` does not tell which descriptor asks.
- **Cost.** One more read for each `stat` of a file whose appender is on a conflict copy.
- **Test.** `idle_writer_freezes_readers.py`. `idle_editor_freezes_readers.py` shows what remains.
