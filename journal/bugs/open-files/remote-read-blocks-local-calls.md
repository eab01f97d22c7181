# A read that waited for another site blocked calls that needed no data (partly open)

Found by model testers.

- **Symptom.** Beside such a read, `echo new > f` took 15 s. After a remote rewrite, `rm f` kept its directory locked for 45 s.
- **Cause.** The kernel keeps the pages of a read locked. A truncation, an invalidation and a lookup reply with another size wait for them.
- **Fix.** A read that has waited 0.2 s starts again on the new content, like one that had arrived later. Meanwhile the kernel is made to
  ignore the attributes of lookups, and so asks for them without the lock of the directory.
- **Open.** If the new data is missing too, the repeated read blocks `stat` and `open` of that file. They must not return before the old
  pages are gone. Failing the read would free its pages, but would give `EIO` to a reader on a slow link, and was not built.
- **Cost.** One timer for each read into the page cache.
- **Test.** `remote_read_blocks_overwrite.py`, `remote_read_blocks_directory.py`, `killed_read_blocks_rewrite.py`.
  `remote_read_blocks_stat.py` is expected to fail.
