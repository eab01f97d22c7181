# An unsaved truncation held up a retirement, which did not say so

Found by a model tester.

- **Symptom.** One process had overwritten part of a lost file, and then truncated another. Each run of `site retire` printed the second as reverted, changed nothing, and timed out without naming the cause.
- **Cause.** The truncation waits for the first edit, whose flush needed the lost data even after its file was restored. Its mark refuses the restoring commit, whose outcome was ignored.
- **Fix.** The command checks the mark first, prints no line for that file, and names its path if it times out. Once a commit has stalled, the next one asks whether
  the site has replaced the remote base, and rebases the edits before the flush. A node would have demanded the same rebase after it. So the writer's periodic commit saves both files.
- **Cost.** One call within the site, of at most 0.5 s, in each commit attempt of a stalled file with a remote base.
- **Failed.** A model fixer first let the command apply the truncation after 10 s, and keep the old content as a copy. It succeeded, but `open` then gave `EIO` on the writer's mount.
- **Limit.** The attempt that stalls still fails. Stores to a mapping are merged with the old base, and so still need its data.
- **Test.** `recovery_names_a_lost_file_whose_truncation_is_not_saved` and `tests/cases/pending_truncation_blocks_retirement.py`.
