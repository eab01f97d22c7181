# Filesets, quotas and the writing site

One `dd` could fill every site, and nothing named its user. Tools with lock files could be run at two sites at once. Both need a
property of a subtree, which is hard in a tree whose directories move concurrently. None of the rejected options below was prototyped.

## What a quota is attached to

| Option | Result |
|---|---|
| Any directory, with recursive sums | Each write changes all ancestors, and each merged move transfers a sum that is itself still changing. A popped cycle would move it back. |
| An id that each inode inherits for life, with `EXDEV` at the boundary | **Chosen.** Every placement of an inode is in one fileset, so no merge rule changes. |

The id is the inode of the top directory, so it needs no allocator. That directory gets an access class of its own, and so unites with nothing.

The id travels as an extension of the creating operation. A further operation would have doubled the stream items of a create, and a new variant of
`Create` would have changed every match on it. The root fileset omits the id, so data of earlier formats is in it without a rewrite.

## Counters

Usage is derived state, like entries: `write_file` subtracts the record before and adds the record after. A commit or a part of a merge
step writes one delta for each fileset and owner. Nothing is replicated, so the counters cannot diverge from the records of their site.

- **Sizes, not allocated bytes.** Allocated bytes need a decoded manifest for each changed record, and a client could not tell from the size whether a write fits.
- **Conflict copies count for the owner of their file.** A record with many versions is loaded in part, so a change of owner now loads all versions.
- **Directories do not count.** Their owner is changed by deltas on several partitions and members, so there is no one place that sees it before and after.
- Shards of earlier formats are counted by the task that already recounts their names.

## Enforcement

The usage of a fileset is a sum over all shards. Reading it for each call costs a message for each shard. A periodic sum is free, but lets a
fast job pass a small quota many times over, and refuses a user who has just deleted files. Escrow, in which each shard owns a part of the room, is
exact but needs logged transfers between shards. The chosen rule is in `filesets/budget.rs`: an old sum admits only a small share of the room, and only a
current one refuses. Sequential calls then stop exactly at a small quota, and calls far from a quota send nothing.

Refusing only at the commit would discard up to 64 MiB that `write` had accepted, and a shell ignores the error of `close`. So the reply to an open tells the client
up to which size it need not ask.

At first the node still refused a commit beyond the quota. Four parallel `dd` into 10 MiB had each been promised the whole room, so only 2.6 MiB was
stored, and two files were empty. The refused edits also failed their user's changes in all other filesets, by the rule of write order. Exempting them
from that rule would have kept the loss. So an accepted edit is now always saved: a refusal only tells the client that the file has a quota, and
it repeats the commit with `may_exceed_quota`. To keep the excess small, a file uses an eighth of the room on one answer, and a mount saves its other growing
files before it uses room that they may need. The same four `dd` then stored 10.00 MiB.

Those allowances did not expire, and added up over the files of a mount: see [the bug](bugs/commands/quota-is-exceeded-many-times.md).

## Policies

Hidden extended attributes of the top directory would have replicated for free, but only one shard would know them, and 4,000 user quotas would
make a header that each call in that directory decodes. Instead each setting is a register on every shard. A change is rare, and a check is a lookup in memory.

A handover waits for all sites, not only for the two writers. With only those, two commands at different sites could each miss the other's first step, and enable
two writers. The root fileset has no writer, so that calls outside filesets take no policy lock.

Edits that were refused with `EROFS` at first stayed in their buffer, like those that a full disk refuses. A job that kept its file open went on overwriting it in memory,
and when its site became the writer again, that replaced the other writer's work: a counter showed 491 after 370 saved increments, beside three conflict copies.
The edits also failed all other changes of their user meanwhile. Losing the right to write is now treated like losing a lock, and fences the file. The
cost is the same too: a marker outside the fileset can appear although the discarded edits never do.

A handle without edits kept its version through both handovers, and its next write forked the file (`open_handle_forks_file_after_handovers`). The cause was
the rule that a writable handle never follows another site, which exists for races, and a fileset with a writer has none. The node now reports such a version as a successor, and refuses a
commit on the overwritten one as it refuses that of an evicted holder: appends move, and other edits become a separate file. Refusing with an error was rejected, because after `--force` it
would discard edits. At the writer, the rule covers only handles that are older than the change of the writer, so a later one still keeps both versions of a race that `--force` has caused.

## Open points

- `--priority low` and `--snapshots off` are refused. Each needs a further `PolicySetting`. Attachments would have to carry the fileset, and the collector to ignore history rows by it.
- A measurement returns the counters of all users of a fileset. With thousands of users on many shards it should return the total and the users with quotas.
- A handover does not recall the unsaved edits of the previous writer, so they are discarded with an error. It would need the delegations of a fileset.
- The `Policy` rows of a deleted fileset are never purged.
- A mount that has a file open for reading can open it for writing at a site that is not the writer. The first `write` then gets `EROFS`. `access` does not consider the writer.
