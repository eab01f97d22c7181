# An unsaved truncation held up a retirement, which did not say so

Found by a model tester.

- **Symptom.** One process had overwritten part of a lost file, and then truncated another. Each run of `site retire` printed the second as reverted, changed nothing, and timed out without naming the cause.
- **Cause.** The truncation waits for the first edit, which [cannot be saved](old-descriptor-breaks-restored-file.md). Its mark refuses the restoring commit, whose outcome was ignored.
- **Fix.** The command checks the mark first, prints no line for that file, and fails with its path. The wait for the process is open: overriding the mark would let the writer's bytes be rebased onto the restored content.
  Rebasing a stalled edit before its flush passed the case, but [cut restored files](../open-files/failed-truncation-cuts-later-save.md), and was undone.
- **Cost.** One more call for each lost file.
- **Test.** `recovery_names_a_lost_file_whose_truncation_is_not_saved`. `tests/cases/pending_truncation_blocks_retirement.py` demands success, and is expected to fail.
