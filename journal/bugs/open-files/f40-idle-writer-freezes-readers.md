# An idle writer froze its mount's readers (partly open)

Found by a model tester.

- **Symptom.** `tail -f` missed another site's appends while any process of its mount had the file open for writing.
- **Cause.** The handles of a file share one size and one page cache in the kernel, and a writer stays on its own version.
- **Fix.** If all writers only append and the other site has replaced their last version, a reader moves them all to the
  new one.
- **Cost.** One more read for each `stat` of a file whose appender is on a conflict copy.
- **Other writers.** [A later rule](../../readers-beside-writers.md) covers `read` beside them, but not `fstat` and mappings.
- **Failed.** `ac5b12e` let a reader move all handles, and returned the file to a writer's former base at its next edit. Within
  ten minutes a model tester had four regressions, so it was undone. The return moved newer handles too, which dropped the stores
  to a mapping and split a locked transaction. `ftruncate` compared sizes on the other version, and two locked appenders of one
  site ended in two files. A second kernel inode for readers was not built: mappings and `inotify` would no longer connect them
  with the writers.
- **No fix with one kernel inode.** The writer must keep its size, and the reader must get the new one. Their `fstat` calls send the
  same request, without a handle, and can come from one thread. [Views](../../remote-version-views.md) do not change that.
- **Test.** `idle_writer_freezes_readers.py` and `idle_editor_freezes_readers.py`. The regressions:
  `old_writer_drops_stores_of_new_mapping.py`, `old_writer_reverts_locked_handle.py`, `ftruncate_beside_reader_has_no_effect.py`,
  `locked_writers_of_one_site_split.py`.
