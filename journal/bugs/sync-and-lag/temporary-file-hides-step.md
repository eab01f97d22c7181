# A temporary file counted as the successor of a deleted step

Found by a model tester.

- **Symptom.** No step of a job remained, although many were outside the lag.
- **Cause.** A later deleted file of the same directory, length of name and size replaced a deleted version.
- **Fix.** That rule is removed. A point needs all files that were deleted in the last 30 s by a user who has created one since.
- **Cost.** Lag beside temporary files that outrun the link. See [the decision](../../completeness-from-rows.md).
- **Test.** The case `temporary_file_hides_lost_step`, and `a_later_temporary_file_does_not_replace_a_deleted_version`.
