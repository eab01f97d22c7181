# `fsck` rejected a valid tree after two saves with a backup

**Found by** a model tester. Two sites saved one file by `ln f f~; mv tmp f` while a third wrote it, and `fsck` reported wrong claims.

**Cause.** The two replacements revived links with equal inode, name and timestamp. Merges break that tie by link id, and `fsck` did not.

**Fix.** `fsck` compares the link ids too.

**Cost.** `fsck` keeps the link id of each name in memory.

**Tests.** `two_backup_saves_fail_fsck` and `races_on_partial_records_converge_to_valid_trees`.
