# A late data shard made sites diverge

Found by a model tester on real processes, and separately by one of 400 simulator seeds. It came with [overlapping merges](../../overlapping-merges.md), and was never released.

- **Symptom.** After a backlog with a heavy load on one shard, a site kept 6 to 9 of 40 removed directories. It also lacked 4 or 5 of 40 files that were moved into a
  concurrently removed directory. `fsck` failed. No node fault was needed.
- **Cause.** An early round of step 1 took all messages that had arrived, also the topology shard's announcement of a removal. The shard then reported whether the
  directory had files, before a late data shard had sent its changes. The last round made no new report, because the directory was still live in the committed rows.
- **Fix.** The coordinator keeps the topology shard's messages for the last round.
- **Tests.** `early_round_leaves_the_messages_of_the_topology_shard`, and the case `late_shard_loses_moved_file`. The case failed 4 of 4 runs before the fix, and passed 4 of 4 after it.

## What else two rounds share

This was checked by reading. No test runs a late shard in a site with mixed releases.

| State | Why two rounds with files give the right result |
|---|---|
| The report on a directory that is already inactive | Each round that changes its files reports the total so far, and the topology shard applies the reports of one shard in order |
| States, announcements and purges | They come only from the topology shard |
| Names and collisions | The last round reads the writes of the early one |
| Access races and extended attributes | All operations on the attributes of a directory come from its home shard, and so in one round |
| The size check | It counts only the entries of its own round. That can delay a split until a later addition, and changes no result |
| Steps 2 to 4 | They have one round, which starts after all rounds of the previous step |
| A coordinator of 0.4.0 | Its early round starts when only the topology shard is late, so all files are in that round |
| A data leader of 0.4.0 | It handles a round in the same way, and the fix is in the coordinator alone |
