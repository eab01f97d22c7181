# Chunks on single replicas blocked a retirement at a full site

Found by a model tester.

- **Symptom.** `site retire` ended with "does not yet hold all writes".
- **Cause.** Each node of the full site had stored other chunks of the last transfer. The version was readable, so it was not lost, and it could never get its quorum.
- **Fix.** A retirement counts a version as lost if no survivor holds it on a quorum, and each refuses to store it for lack of space. It prints that version, which stays in the window.
- **Cost.** A survivor fetches such a version before the files are restored, not after.
- **Test.** The case `full_site_frees_fallback_of_shared_backup_name`, and `a_full_site_keeps_a_fallback_whose_backup_is_replaced_below_a_renamed_ancestor`, which was ignored.
