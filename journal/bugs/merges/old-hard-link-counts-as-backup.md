# An old hard link counted as a backup

**Found by** a model tester. A write raced the unlink of one of two old hard links. When either site used that name again, the file got a third, suffixed link, which `snapshot restore --delete` left behind. No release has it.

**Cause.** [The rule for a write that is merged during a save](early-merge-hides-backup-race.md) covers `ln f f~; rm f`, and took any remaining link for the backup.

**Fix.** The write must have raced a remaining link too. The writer's site reads that from the `observed_unlinks` of its version, and the site of the unlink no longer counts the unlink itself.

**Remains.** As in 0.4.0, a write gets no link if it has observed the `ln` of such a save but not its `rm`, and is merged before the new file is created. It is then only in the backup.
A save that renames its new file into place is not affected.

**Tests.** `old_hard_link_counts_as_backup` and `write_that_races_an_unlink_gets_a_further_link_only_if_it_has_also_raced_the_remaining_one`.
