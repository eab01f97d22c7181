# The topology shard

**Problem.** On five sites of 40 two-core machines, this shard took 60 µs of serial time for each merged directory operation, and
capped a site at 16,500 calls/s. The [profile](firm-peak.md) was flat: a record was applied to evaluate it, undone, and applied again
from its committed row, under locks on all ancestors.

## Options

| Option | Verdict |
|---|---|
| Shard the records like files, and keep a map of parents | The map alone takes 0.06 to 0.09 µs per operation with 100,000 directories and 0.47 to 0.69 with 15 million ([prototype](../experiments/parent-map/README.md), three runs). That is the roofline. But it still needs each move and `mkdir`, 79% of the operations, with their messages and log entries. Visibility and unions would become further rounds between shards, and stored clusters would need a migration. Not built beyond the map. |
| Log inputs instead of rows | Not built. Appending a row to the table takes 0.06 µs, so rows were not the cost. Followers would repeat the evaluation, and `fsck` and imports read the rows. |
| Leave a merge applied to the topology until it commits | Not built. Readers without locks would see an uncommitted tree. |
| Evaluate without applying, and apply once at the commit | Chosen. No stored format changes. |

## Steps

`measure_topology_shard` runs a simulated cluster, so each run of a build does the same work: 100,000 directory calls in the proportions
of the `metadata` benchmark on its tree of 100,000 directories, which another site then merges and collects. It times the tasks of each
process. Instruction counters were not available. The five builds ran side by side, three times, on a machine at a load of 70 to 80, where
one cache miss takes several hundred nanoseconds. Later builds include other changes to the merge, such as larger cuts.

| µs per operation, on the event loop | Leader: merge | Leader: collection | Follower: merge | Leader: local call |
|---|---|---|---|---|
| Before | 18.5 to 23.1 | 5.6 to 6.4 | 5.5 to 6.5 | 24 to 31 |
| 1. Independent records; no ancestor locks | 7.0 to 9.3 | 5.0 to 6.3 | 4.0 to 5.6 | 23 to 29 |
| 2. Overlapped cache misses | 4.8 to 7.2 | 2.6 to 3.5 | 2.2 to 3.5 | 25 to 28 |
| 3. Deferred rows | 6.2 to 7.6 | 3.4 to 4.6 | 3.6 to 3.8 | 27 to 31 |
| 4. Deferred loading; encoding in step 1 | 5.5 to 6.7 | 3.1 to 3.2 | 2.7 to 3.0 | 25 to 32 |

1. **Independent records.** Part of the gain is work that moved: the leader's other threads, which also write checkpoints, went from 5.3-7.3 µs
   to 9.5-12.3 over all steps. A profile attributes 4.0 µs of user time to the merge's computations, and 4.3 to the loop. Step 0, which the
   data shards wait for, has 3.8 of those 8.3.
2. **Cache misses.** After step 1, lookups of nodes were the largest item. Batches now touch 64 nodes, parents and ancestors at a time, with
   plain loads that the processor overlaps. Pruning decodes only the ancestors that moved in the last second.
3. **Deferred rows** cost about 1 µs, and buy latency. The longest run without a yield during collection fell from 208-275 ms to 7-9, counting
   the move of collection into the merges. During a merge it is 53-72 ms on the leader instead of 71-104, in much larger cuts: releasing
   the locks and storing the rows are still not sliced.
4. **Deferred loading.** With 3 million directories on three real nodes that shared five cores, the first `mkdir`, move and `rmdir` had succeeded
   1.2, 1.7 and 2.0 s after all nodes were started. Loading took 7.0 to 7.8 s, which suggests 37 s for 15 million, and merges wait for it.
   Before, the cluster took 13 s to start once, and the first calls took 35 s in another single run. Killing one node delayed calls by 0.5 s before and
   0.7 s after (single runs); followers keep the topology, so a failover loads nothing. A node had 0.8 GB resident.

On five sites of 40, steps 1 to 3 together with the changes to merges and messages raised the peak from 16,500 to 26,500 calls/s (one run). The shard's
elapsed time was still 20 to 24 µs per operation, maintenance jobs included, on a machine that had under 20% idle time, mostly because of packets.

A second run, with step 4 and caching clients, completed 27,800 calls/s of 30,000. The shard's steps took 82 µs of elapsed time per operation at
8,000/s, 48 at 16,000 and 28 to 45 at 30,000. They now include the previous merge's deferred rows and the collection, which the first run counted
elsewhere. **So the target of 5 µs is missed on those machines, and the cause of most of the difference is not established.** Timers around each phase on
one loaded machine found no sleep. For cuts of 156 operations, the steps took 5.3 ms: 1.2 for pruning, 1.0 for routing, 0.6 each for decoding,
applying and checking, 0.5 for encoding and 0.3 for deferred rows. Yields were 1.5 ms of that. Small cuts thus cost several times more per operation than
the large ones above, probably because they start with cold caches. On real machines, each yield also admits the coordinator's messages to 37 shards.

## Checks

A randomized test compares each merge's effects with those of evaluating all records together, and the sliced topology with the whole. It passed
150,000 seeds when it was written. Of eleven conditions of independence that were removed one at a time, it caught ten. The eleventh needs a join,
which only the model's histories generate.

## Wrong guesses

- **Slices that keep the job's locks.** The first plan held the locks until the last slice, and postponed rows that close a transient cycle.
  Transient unions and visibility would have needed more such rules. Applying a row when a path needs it has none, and also serves restarts.
- **Ranks instead of walks.** A topological order would make most cycle checks constant. But a local move must also find popped ancestors,
  so it walks anyway. Not built.
- **Pruning on demand** needs an index from former parents to their children, whose upkeep costs about what the walk does. Not built.

## What remains

- A local call costs the leader as much as before: five messages, two log entries and a walk. Local calls are a fifth of the operations, and now
  about 40% of the loop's time without counting sockets.
- Step 0 waits for the deferred rows of the previous merge. It could check against them as an overlay.
- A directory whose parent is in a union is dependent, so it costs what it did before. Dependent records are evaluated without a yield,
  and up to five times if each evaluation reaches further records.
