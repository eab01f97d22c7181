# A copy deadlocked with another mount's commit

Found by a model tester.

- **Symptom.** Both mounts blocked for 8 s, and the handles of the target then gave `EIO`.
- **Cause.** The kernel ignores all sizes during an extending copy. The refresh waited for the size, the commit for the refresh, and the copy for the commit.
- **Fix.** A copy counts as a blocking call from its request to its reply. A refresh that meets such a call raises the size, and continues in the background.
- **Cost.** Not measured.
- **Test.** `tests/cases/copy_deadlocks_with_commit_of_other_mount.py`, `tests/cases/queued_copy_waits_for_no_fsync.py`.
