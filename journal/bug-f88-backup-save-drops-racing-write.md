# F88: a save with a backup dropped a racing write

**Found by** a model tester. An append that raced `sed -i.bak` ended in the backup, no conflict was listed, and the next save replaced it.

**Cause.** The save is a rename and a create, and a write follows a renamed file.

**Fix.** After a rename within a directory to a name that contains the old one, the leader of the old name's shard watches it for 2 s. If this site puts another
file there, it records a *replacement*: a tombstone of a link under the old name. A write that races it revives that link, which loses
the name to the new file, is listed, and is pinned by the next save. The rename alone cannot carry the tombstone, because `mv f f.old`
beside a write would then bring `f` back. The create cannot either: with `mv tmp f`, another shard's leader runs it.

A second tester found that `perl -i.bak` and `rsync --backup` link the backup instead; the rename over the file now leaves a replacement
then. The first version also took a move into a private directory for a backup, and so left a public link to the file.

**Cost.** One more transaction for each such save or log rotation. Old renames merge as they did.

**What remains.** No replacement is recorded if the backup's name or directory is unrelated, if the name stays free for 2 s, or if the leader fails in between.
`backup_directory_drops_racing_write` is expected to fail. The revived name is a hard link of the backup, so `cp f f.bak` overwrites both.

**Tests.** `backup_save_drops_racing_write`, `linked_backup_drops_racing_write`, `replacement_exposes_moved_file`,
`racing_write_keeps_a_name_only_if_the_file_was_replaced`, and random histories with replacements.
