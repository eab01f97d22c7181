# The only site issued inode numbers again after `accept-loss` (partly open)

**Found by** a model tester.

**Symptom.** After two disks of a shard were lost, new directories held the entries of lost ones or gave `EIO`, and `fsck` reported 48 violations.

**Cause.** The counter of the shard went back with its other rows, while other shards kept rows with the numbers that it had issued.

**Fix.** At a site without peers, every shard stores the greatest counter limit of the site, and a new leader skips to it at its first poll.

**Cost.** One log entry on each shard for each 16,384 numbers of the busiest one.

**Remains.** The halves of lost transactions stay on the other shards: `accepted_loss_leaves_invalid_tree` is expected to fail. The lost rows exist nowhere,
and no shard keeps what it would need to undo its half, so only a repair of the whole tree could remove them. Refusing all writes, as
with peers, was rejected: the tree would be as invalid, and the cluster would stay read-only. A create that precedes the first poll can still get a used
number, so the runbook has the clients unmounted first.

In one run, the root's shard had gone back, and `fsck` reported 57 violations: missing entries and headers of directories that the topology still had, and the
files below them. None of that was reachable, and `ls -lR` and `cp -a` of the tree succeeded. The records would yield the missing entries, but their names can be in use again,
and a repair must also handle the loss of the records themselves.

**Failed.** A model fixer had `accept-loss` run the check, and remove each unreachable or dangling entry by ordinary calls, for four rounds. In each of two runs it removed 27 files
and 16 directories, and 28 of 57 violations stayed, such as directory records without an entry. Those calls cannot reach a directory that has no name. The repair also deleted
files whose rows had survived, so it was not kept.

**Test.** The case `accepted_loss_reuses_inodes`.
