# A rewrite replaced a file after its `close` had failed

Found by an existing test.

- **Symptom.** After an outage, a second mount read the old content of a log and appended a line. The log then had the failed rewrite and that line.
- **Cause.** [Kept edits](../../kept-edits.md) were committed even if the program had been told that they were not saved.
- **Fix.** If a `close` call has returned the error of an outage for the handle that has made all edits, those that overwrite saved bytes become a conflict copy.
  Programs often ignore that error, so the job's next change fails too. A discard would lose their output, and a faster commit would still race with the reader.
- **Cost.** A failed `close` reads its system call from `/proc`. If the mount may not trace the program, each flush outside an exit counts as a `close`, also that of a shell's `dup2`.
- **Later.** The fix first needed the file's only handle, and a traced program. Other handles now continue on the saved content, also with `O_RDWR` if no page is cached.
- **What remains.** Edits that are mixed with those of another handle are still committed late, because that program relies on the same bytes. So are those of a handle
  with a further descriptor (`duplicate_descriptor_saves_failed_overwrite.py`, expected to fail). Rejecting them at the failed `close` was not built: a forked child's `close` of an
  inherited descriptor, or a `close(dup(fd))` as a flush, would then fence a running writer that now survives the outage.
- **Test.** `tests/cases/failed_rewrite_erases_file.py`, `tests/cases/failed_overwrite_is_saved_late.py`, `an_overwrite_becomes_a_conflict_copy_after_the_error_of_its_close`.
