# Any user's lost lock fenced the mappings of root

Found by a model tester. It came with [an earlier fix](stores-of-unknown-job-escape-lock.md), and was in no release.

- **Symptom.** A user lost a shared lock in a pause of the mount. Long after that, an unrelated service of root stored to its mapping, and `msync` failed with `EIO`.
- **Cause.** Each mappable handle of root or of that user counted as one that the job could have inherited, for as long as the job kept the handle of the lock.
- **Fix.** After a loss, the mount reads `maps` and `fdinfo` of the processes of the job and of their descendants. It guards only the files that they list.
  Commits of stores of that user or of root wait for the result. The stores of the lock's own user that are unsaved at the loss are still all rejected, because the job can have unmapped their file.
- **Cost.** One pass over `/proc` for each job that loses a lock, if possible within 8 s. Its time was not measured.
- **What remains.** All those handles count if that pass fails: the mount may not trace a process, a session is unknown, or Linux is older than 5.14.
  A daemon's stores escape if it has inherited the mapping from root, has sent no request on its handle, and has unmapped it before the pass.
- **Test.** `tests/cases/lost_lock_fences_mapping_of_other_user.py`, `tests/cases/unprivileged_daemon_stores_escape_lock.py`.
