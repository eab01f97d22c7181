# A write that is merged in the middle of a save ends only in the backup (open)

**Found by** a model tester. One site renamed `f` to `f~`, and created `f` 0.8 s later. A racing write of another site arrived in between.
No conflict was listed, and the next save replaced the backup.

**Cause.** The create records the replacement (F88), and has observed the write. The result is that of a write which arrives just before the rename.

**Not fixed.** The write needs a name that the next save does not replace, and each time at which that could appear breaks another rule.
These options were rejected by reading, and none was built.

- At the merge. The site cannot tell the state from `mv f f.old` beside an edit, for which both take effect without a conflict.
- At the create, with the versions that the rename had observed, or at the next save. The call would then add a name that POSIX does not
  prescribe, also at a site that is cut off. The site would also have to remember the rename for ever, because a save has no time limit.

**Test.** `early_merge_hides_backup_race`, which is expected to fail.
