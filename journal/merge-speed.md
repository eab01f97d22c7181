# Merge speed

## Problem

At 5,000 operations/s per site, the baseline had a local p99 of 130 to 181 ms, and merges fell seconds behind at 6,000.
A profile showed that merge logic was only 10% of the event loops. The loss was in waiting:

- A merge held one exclusive lock on the topology from its third step to its commit. 14% of calls change directories.
- A step waited for contended locks one after the other. Each wait lasts a whole local transaction, and a longer merge
  makes the next cut larger. The topology step reached 480 ms.
- Each shard's step had its own time slice, so a node that led five shards delayed every message by five slices.

Unless stated otherwise, figures are single runs of five sites on a 32-core machine that other work kept at a load of 20
to 110, with the benchmark at a raised priority.

## What was changed

**Lock a footprint of the topology.** An evaluation reports the directories that it read (walks, and parents with a token)
and wrote (records, popped or restored placements, parents without a token). Calls and merges lock exactly those, cycles
included. This is sound because the set of popped cycles does not depend on the order of pops. A property test checks that
two batches with disjoint footprints have the same effects in either order. Keeping the global lock for cycles only was
rejected on paper: 300 cycles a minute would still have stalled about 1% of calls. Its gain was not measured alone.

**Read less.** Each merged operation read the header of its directory, only to learn that it was live, and each removal
read the entry that it removed. Directories that are not live now have an `Inactive` row, which replicas mirror. A
counting filter of `Conflict` rows tells when a removed claim must be the stored entry. The other reads of a step go to
another thread as one batch, so that a cold disk does not stall the event loop.

**Queue for all locks of a step at once, and limit maintenance** to a quarter of the time. These two and "read less" were
measured together on an idle machine, three runs each (`bench ramp --duration 5 --shared-entries 30000`):

| Operations/s per site | Visibility p99 before, s | After, s | Local p99 before, ms | After, ms |
|---|---|---|---|---|
| 5,000 | 0.69 to 1.02 | 0.62 to 0.87 | 94 to 152 | 108 to 155 |
| 10,000 | 1.33 to 2.14 | 0.94 to 1.36 | 134 to 180 | 116 to 220 |
| 16,000 | 3.9 to 5.1 | 2.8 to 4.3 | 333 to 386 | 286 to 413 |

So they helped visibility, and did nothing for local p99, which had other causes.

**One expiry row per transaction**, not per file. An unlink and its purge write three rows of the record instead of five.
The simulator then found two rows with one key, because a merge took its timestamp before it had its locks.

**Catch-up.** `bench catch-up --backlog 1500000 --shared-entries 30000`, each line adding to the one before:

| Change | Convergence, s | Local p99, ms | One merge, ms |
|---|---|---|---|
| Before (cluster on disk; the others are on tmpfs) | 18.2 | 545 | 900 to 2,500 |
| Topology evaluated during step 1; walks shared; budget of 60 ms plus 20 polls | 25.7 | 482 | 670 to 1,240 |
| The poll time does not rise during a backlog | 18.7 | 141 | 140 to 180 |
| Each inbox row is read once, not by every poll and merge | 16.1 | 185 | 105 to 155 |

The second line was a mistake. A poll reads the cut and waits for the previous one to be applied, so large cuts raised
their own budget. Overlap did cut the topology's own step from about a quarter of a merge to 4%.

**Keep freed pages.** Most stalls of 9 to 30 ms on the event loops were first touches of a huge page, which this virtual
machine has to obtain from its host. At 5,000 operations/s on tmpfs, p99 was 39 ms with the allocator's default, 27 ms
without purging, and 46 ms without huge pages. Pages are now kept for 10 s.

## What failed

- **jemalloc.** `malloc` had 10% of the samples, nearly all on one cache miss. In clusters that ran side by side, jemalloc
  cost 175 to 203 µs per operation and mimalloc 177 to 193.
- **Pacing the engine's writes.** With the same build and load, p99 at 5,000 operations/s was 12 ms on tmpfs and 81 ms on
  the virtual disk. Syncing runs every 256 KiB with pauses gave 92 and 125 ms. The disk takes about 28,000 writes and 7,000
  flushes a second from 15 logs, and sometimes stalls all of them at once for 20 to 150 ms. Neither new files, overwrites
  nor deletions reproduced that alone, and no event loop was found blocked on the disk. The cause is not established.

## What to try next

1. Several event loops per node. The profile is flat, and one loop per node leaves a third of the machine idle.
2. Start the next cut's first step while the previous cut commits. In catch-up, loops wait at step boundaries for 20% of the time.
3. Fold only the header that a call reads. A read now folds all pending deltas of its table: 8% of a loop in catch-up.
4. Purge and prune without a site-wide job, and delete log rows by range, without reading them.
5. Keep the row cache across checkpoints.

## A burst is not a capacity

Five-second steps completed 25,000 operations/s per site, and 15,000 looked nearly sustainable. A ten-minute run at 15,000
filled the disk after seven: lag had reached 230 s, and 4.6 million tombstones were waiting at each site. Merges get at most
half of a saturated event loop, and nothing slows local calls down when they fall behind. The run at 8,000 was stable, and no
rate between the two was tried. Giving a backlog of merges priority over local calls is the obvious next change.
