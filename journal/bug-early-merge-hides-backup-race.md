# A write that was merged in the middle of a save ended only in the backup

**Found by** a model tester. One site renamed `f` to `f~`, and created `f` 0.8 s later. A racing write of another site arrived in between.
No conflict was listed, and the next save replaced the backup. The same happened whenever a third site created the new `f`.

**Cause.** The create records the replacement (F88) with the versions that it has observed, although the race is with the rename.
And only the site of the rename knew that the name had been vacated.

**Fix.** The rename also emits `VacateName`, a tombstone that revives nothing and lists the versions that the rename has observed. Each site that
merges it stores the `VacatedName` row. The call that reuses the name copies those versions into its replacement if a write has raced them.
The rules that resolve a record are unchanged, and an earlier rename has no such operation, so sites agree whenever they were upgraded.

**Failed attempt.** The mount that reused the name kept its cached listing, without the conflict name. Such a call now recalls the listing from its own client too.

**Rejected.** A name that appears when the write is merged: the site cannot tell that state from `mv f f.old` beside an edit, which is no conflict.
Versions in the site-local row alone: a write that has observed the rename does not always list it, and a third site has no row.

**Cost.** One more operation for each rename of a regular file and each unlink of one of several links, one tombstone per site in that record, and one
short-lived row at every site. If the write has already arrived, the conflict name appears with the call that reuses the name, which is the only
call with an effect beyond POSIX. The result is that of a write which arrives just after the call. The model test allows exactly that name.

**Limit.** A site forgets the race 24 hours after it has merged the write, and until then reads the file's record once a second. A name that is reused later counts as a new file, not as a save.

**Tests.** `early_merge_hides_backup_race`, `third_site_ends_backup_save`, `own_listing_misses_conflict_link`,
`write_that_is_merged_during_a_save_keeps_a_name_whichever_site_ends_the_save`
and `write_that_arrives_after_a_third_site_has_reused_the_name_keeps_a_name`.
