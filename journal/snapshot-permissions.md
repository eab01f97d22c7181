# What a later `chmod` protects in a snapshot

An editor saves by rename, so the file of a snapshot and the file that a user later protects are different inodes. The first design inferred their relation
from the history of the entries. It was patched three times and still had four open cases, because the history is thinned out by design. A merge writes only
the result of its cut, and compaction drops each file that no snapshot has. For a forgotten file, "public" leaked, and "private" closed ordinary files.

So the fact is now recorded when it happens, for each operation and at each site. The options were compared by reasoning.

| Option | Result |
|---|---|
| A row for each rename, and for each deletion of a private file | Exact. But every temporary name would keep a row for the four weeks of the scheduled snapshots. |
| The same, with a collection that keeps only the names that snapshots reach | Each row needs reads of other shards for each snapshot. |
| Ask the history at each rename whether the name has had an earlier file | A seek in up to 64 compressed files, on the event loop, for each temporary file. |
| Keep the last mode in the history of the entry | Compaction would collect it for free. It misses reused names, splits, and the names that no snapshot has. |
| A row for each narrowing `chmod` | It misses a later `chmod` that opens the file again, and the renames before the `chmod`. |
| **A row for each name that a *tracked* file loses** | Chosen. |

A file becomes tracked when it replaces another by rename, takes the name of a backup, or loses readers (`crdt/src/tracked_files.rs`). Only the origin sees
those events whole, so it publishes the mark as an operation. A `FormerName` row then has each new name, and the last ownership unless everybody could read the
file (`namespace/src/snapshots/former_names.rs`). Repeated saves of one name share a row, and those of a public file write none.

A row is on the home shard of its file, so a merge needs no further message, and a reader asks all shards. The first plan compared the time of a loss with that
of the snapshot. But a merge drafts its records before a snapshot that precedes its commit. So the row has history, and a reader compares its two values.

## Cost

A save by rename publishes one more operation. Other users need all shards of the site to read a deleted file of a snapshot.
Restoring 102,400 deleted files to a new path took 21.9 s, and 19.0 s before. That is one run each of a debug build with 8 shards, on an overloaded machine.

## What remains

A file that gets a name after its predecessor was deleted, as by `git checkout`, is not tracked until it loses readers. If it is renamed before that, or is
created private and then deleted, only the history knows it (`renamed_new_file_hides_chmod_from_snapshot`). The earlier rule covered those files at their
own site, by closing the public ones too. To track them, each deletion would have to leave a row. The first three options above are the fixes that are left.

The search follows 16 names in turn, and a row keeps its 32 newest renames. A model tester passed that limit with 40 rotations of a log
(`many_rotations_hide_chmod_from_snapshot`). One row for each rename would remove it, but would grow with each rotation, and was not tried. Nothing is tracked until an upgrade from 0.4.0 has ended.
