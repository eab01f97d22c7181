# The dropped edits of one job fenced the handles of another

Found by a model tester. It was new since 0.4.0.

- **Symptom.** On full disks, a script's kept edits were dropped. A service that shared a log with that script then got `EIO` for each append.
- **Cause.** The script's later line in the log had to become a conflict copy. The only way to take edits out of a buffer was to fence it, with all of its handles.
- **Fix.** The copy takes the edits with it, and the buffer returns to its saved version. Only the handles that have made those edits are fenced.
  The same applies after a lost lock.
- **What remains.** All handles are still fenced if the file is locked or open with `O_RDWR`. A mapping can have stores that the mount has not seen, and a
  reader of its own edits would miss that they are gone.
- **Test.** `tests/cases/dropped_edits_fence_log_of_other_user.py`, `a_drop_fences_only_the_handles_with_dependent_edits`.
