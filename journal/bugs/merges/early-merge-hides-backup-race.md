# A write that is merged in the middle of a save ends only in the backup

**Found by** model testers. One site renamed `f` to `f~`, and created `f` 0.8 s later. A racing write of another site arrived in between.
No conflict was listed, and the next save replaced the backup. The same happens whenever another site than that of the rename creates the new `f`.

**Cause.** The create records the replacement (F88), and has observed the write. The result is that of a write which arrives just before the rename.
And only the site of the rename knows that the name was vacated.

**Failed attempt** (`e8a184b`, reverted). Each rename emitted a second operation, a tombstone with the versions that it had observed. Every site that
merged it stored the `VacatedName` row, for 24 hours if a write had raced it. The call that reused the name copied those versions into its replacement.
That passed the first two cases below. A model tester then found:

- A new loss. The reuse of a name that a remote rename had vacated also recorded a replacement, which evicted the site's real one, because a
  record keeps one for each site (`reused_name_cancels_backup_race`).
- A false conflict. After a harmless edit against a move, a later save without a race left a suffixed file (`old_move_race_makes_false_conflict`).
- The write was still lost after a second rename, and if an added site created the file.
- The model test's exemption for the new name trusted the code under test.

The mount that reused the name also kept its cached listing without the new name, until such a call recalled the listing from its own client.

**A wrong conclusion.** The bug was then closed by definition, because the result is that of the write followed by the rename. To survive the next save, the
write does need a further name. But a call that reuses the name already adds one if the write is merged, and `mv f f.old` beside an edit needs none.

**Fix.** Only a merge that finds the race stores anything, as a `RacedName` row of the file, so no rename pays and no replacement is evicted without a race.

- The site of the rename keeps its `VacatedName` row, and its reuse of the name leaves that write unobserved.
- The writer's site remembers the first name that the file has lost, and looks it up until another file has it. It then publishes the replacement, unless the
  write has one. That covers a third or an added site. It is an operation of 0.4.0, so all sites merge it alike, and `sync` waits for it.
- If another site has reused the name, the site of the rename records the replacement before it renames the new file too. That is a transaction of its own, so that the
  planner pins the link before the backup is replaced (`replaced_backup_loses_write_of_cut_off_site`). If the writer's site answers at the same time, the file gets two links.

A first version had only the second part. It lost the write when two rotations followed each other within a round trip (`second_rename_hides_backup_race`).

A second version took a write for racing if its `observed_unlinks` omitted the rename. They do so while the writer's previous version is unstable, so a cut-off
third site caused a false link (`observed_rotation_leaves_conflict_link`). The context of a write now covers the links and unlinks that its site has merged.

**Cost.** A call that reuses a vacated name reads one more row, and so does every rename, in the same round trip. A raced name is looked up up to ten times a second, for 10 minutes. Not measured.

**Remains.** A backup that is removed before the writer's link arrives loses the write, if a third site has reused the name, unless the site of the rename does that by its next rename of that name.
Only that site and the writer's know the name, and the former can find it only by the name, not by the file (`removed_backup_loses_write_of_cut_off_site`). A row from the file to its vacated name would allow the same check in an unlink, but every rename would write it. It was not built. The write is also lost if the file's record is on another shard than that name and the rename was stable. A name that
is reused after 10 minutes counts as unrelated. The writer could still publish
its link after the backup is gone. That was not built: the deletion can be stable by then, and a site that has purged the record would ignore the link and differ for good.

**Tests.** `early_merge_hides_backup_race`, `third_site_ends_backup_save`, `second_rename_hides_backup_race`, `added_site_misses_backup_race`, `own_listing_misses_conflict_link` and the four cases `backup_keeps_write_*`.
