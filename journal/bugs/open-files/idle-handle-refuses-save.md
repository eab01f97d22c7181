# An idle handle made an editor's save fail (partly open)

Found by a model tester, as a regression of [the views](../../remote-version-views.md).

- **Symptom.** A write gave `EIO` beside an `O_RDWR` handle that had only been opened, or had only read under a lock.
- **Cause.** Every handle that knew the new version counted as relying on it.
- **Fix.** Such a handle does not forbid the return, just like a read-only one.
- **Open.** One that has edited the new version, or read it without a lock, does (`used_handle_refuses_save.py`, expected to fail). The handles share a page
  cache, so one of them must lose its version. Moving that handle back made it read and edit replaced bytes
  (`return_moves_other_handles_back.py`), and not returning blends two versions. Both are silent, so the error stays.
  At the editor's write, the other handle of both cases is writable, holds no lock, has read the new version and has not edited it.
- **Test.** `idle_handle_refuses_save.py`, and the writable viewers of `moved_writer_keeps_its_version.py`.
