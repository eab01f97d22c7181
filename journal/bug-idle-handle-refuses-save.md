# An idle handle made an editor's save fail (partly open)

Found by a model tester, as a regression of [the views](remote-version-views.md).

- **Symptom.** A write gave `EIO` beside an `O_RDWR` handle that had only been opened.
- **Cause.** A handle that was opened after the move counted as having used the new version.
- **Fix.** A handle without a read, a seek to the end or an edit does not forbid the return.
- **Open.** One that has read the new version does (`used_handle_refuses_save.py`, expected to fail). The handles share a page
  cache, so one of them must lose its version. Moving that handle back made it read and edit replaced bytes
  (`return_moves_other_handles_back.py`), and not returning blends two versions. Both are silent, so the error stays.
- **Test.** `idle_handle_refuses_save.py`.
