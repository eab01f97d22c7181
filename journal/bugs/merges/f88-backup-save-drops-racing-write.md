# F88: a save with a backup dropped a racing write

**Found by** a model tester. An append that raced `sed -i.bak` ended in the backup, no conflict was listed, and the next save replaced it.

**Cause.** The save is a rename and a create, and a write follows a renamed file.

**Fix.** A rename of a regular file leaves a site-local `VacatedName` row until it is stable. The call that gives that name to another file
also records a *replacement*: a tombstone of a link under the old name. A rename over one of several links, as by `perl -i.bak`, leaves one
too. A write that has raced the rename revives that link, which loses the name, is listed, and is pinned by the next save. A write lists the
renames that it has observed, so that one to `f` after `mv tmp f` does not race the next `tmp`. The rename alone cannot carry the tombstone,
because `mv f f.old` beside a write would then bring `f` back.

**Failed attempts.**

- The first version revived the link at the old name in any case, and so left a public link to a file in a private directory. It now appears beside the backup.
- The second watched the name for 2 s, in memory, and only if the backup was beside the file and contained its name. Model testers
  lost the write with a backup directory.
- The unlink of the backup superseded the replacement, so the file returned under the name of the backup. A site now has a tombstone of each kind.

**Cost.** Each rename of a file writes one more row, and each create, link and rename reads one. A call that reuses such a name also changes
the record of the renamed file, and so needs its shard. The revived name is a hard link of the backup, so `cp f f.bak` overwrites both. Old renames merge as they did.

**Tests.** `backup_directory_drops_racing_write`, `removed_backup_drops_racing_write`, `backup_save_drops_racing_write`, `linked_backup_drops_racing_write`, `replacement_exposes_moved_file`,
`namespace/tests/cluster/backup_saves.rs`, and random histories with replacements.
