# An idle writer froze its mount's readers (partly open)

Found by a model tester.

- **Symptom.** `tail -f` missed another site's appends while any process of its mount had the file open for writing.
- **Cause.** The handles of a file share one size and one page cache in the kernel, and a writer stays on its own version.
- **Fix.** If the other site has replaced their version, a reader moves all handles to the new one. Each writer remembers
  its former base, and its next edit returns the file there, so the saved versions are the same as without the reader. If the
  writer has read the new bytes meanwhile, its edit starts a concurrent version from those.
- **Cost.** One more read for each `stat` of a file whose writer is on a conflict copy. An idle `O_RDWR` handle beside a reader
  reads the new version.
- **Open.** An `O_RDWR` handle that has written without a lock still keeps the readers, because it must read back and map its
  own bytes from the same pages. So does a writer whose version is a conflict copy. A second kernel inode for readers was not
  built: mappings and `inotify` would no longer connect them with the writers.
- **Test.** `idle_writer_freezes_readers.py`, `idle_editor_freezes_readers.py`, `writers_on_two_lines_keep_their_bytes_beside_a_reader`.
  `active_editor_freezes_readers.py` is expected to fail.
