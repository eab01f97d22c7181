# The only site issued inode numbers again after `accept-loss` (partly open)

**Found by** a model tester.

**Symptom.** After two disks of a shard were lost, new directories held the entries of lost ones or gave `EIO`, and `fsck` reported 48 violations.

**Cause.** The counter of the shard went back with its other rows, while other shards kept rows with the numbers that it had issued.

**Fix.** At a site without peers, every shard stores the greatest counter limit of the site, and a new leader skips to it at its first poll.

**Cost.** One log entry on each shard for each 16,384 numbers of the busiest one.

**Remains.** The halves of lost transactions stay on the other shards: `accepted_loss_leaves_invalid_tree` is expected to fail. The lost rows exist nowhere,
and no shard keeps what it would need to undo its half, so only a repair of the whole tree could remove them. That was not built. Refusing all writes, as
with peers, was rejected: the tree would be as invalid, and the cluster would stay read-only. A create that precedes the first poll can still get a used
number, so the runbook has the clients unmounted first.

**Test.** The case `accepted_loss_reuses_inodes`.
