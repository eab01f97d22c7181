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

**No fix keeps all rules.** Once the write is merged, the state equals that of `mv f f.old` beside an edit, for which both take effect without a
conflict. To survive the next save, the write needs a further name. If the merge adds it, that rule breaks. If the create or the next save adds it, a call
has an effect beyond POSIX, as in the attempt. This does not apply if a third site creates the file before it has the write. A fix for that needs a
replacement for each rename, not one for each site.

**Closed by definition.** The result is that of the write followed by the rename, as on ext4.

**Tests.** The four cases `backup_keeps_write_*` assert that result at every site.
