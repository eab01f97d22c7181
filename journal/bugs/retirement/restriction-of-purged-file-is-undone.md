# The purge of a former file undoes its restriction

Found by a model tester.

- **Symptom.** One site ran `mv a a.old`, and another `chmod 600 a.old; rm a.old`. Or `chmod 600 a` raced another site's `rm a`. Ten seconds later a new `a` was written, whose data was lost. Any user got the old content from `incomplete recover`, and could read it after `site retire`. Without the deletion it [stays private](restriction-of-former-file-is-undone.md).
- **Cause.** The displacement has the mode from before the `chmod`. `Occupant::ownership` and `list_access_changes` both read the file's record, which is purged within seconds, while the displacement stays for 30 s or more. A missing record counts as unchanged access.
- **Fix.** The purge of a regular file whose owner, group or mode was ever set leaves a displacement with the last ownership and no content. Its row has the existing encoding and the local origin, so it is released no earlier than the file's other displacements. `has_ownership_changed` compares them with it.
- **Rejected on paper.** Treating every purged file as private: each save by rename would be restored with mode 600. A displacement for each `chmod`: one that races the deletion has the earlier timestamp, and is released first.
- **Cost.** About 50 bytes for each such purged file, for 30 s or as long as the lag lasts.
- **Open.** A file that another site has renamed, and that a user of this site then moves into a private directory and deletes, leaves no displacement of that move unless its version is recent and remote. Its content returns with its own mode, as a model tester showed with `private_directory_of_purged_file_is_ignored`.
- **Test.** `a_restriction_of_a_former_file_outlasts_its_purge`; the case `restriction_of_purged_file_is_undone`, also with `RACE=1`.
