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

## A burst is not a capacity

Five-second steps completed 25,000 operations/s per site, and 15,000 looked nearly sustainable. A ten-minute run at 15,000
filled the disk after seven: lag had reached 230 s, and 4.6 million tombstones were waiting at each site. The run at 8,000 was
stable, and no rate between the two was tried. [Overload](overload.md) has the remedy.

## Shortening the chain

A catch-up still merged only about 110,000 operations/s, on event loops that were 57% busy. A round of 200 ms was a poll of 25,
steps of 65, 50, 6 and 15, and a commit of 25. The figures in this table are single runs on tmpfs, on a machine at a load of 100
to 1,400, so small differences mean nothing. *Catch-up* is `catch-up --backlog 800000`, and *overload* is `metadata --rate 25000`,
both with `--shared-entries 10000 --directories 30000`.

| Change | Its own effect |
|---|---|
| Decode, sort, apply and encode on worker threads. Records and name groups that need unforeseen rows return to the event loop | Catch-up 11.8 to 7.4 s. Event loop time 23 to 13 µs per operation of the backlog |
| Poll for the next cut during the merge, share batches between peers, and reuse compression contexts | The pause between the merges of a backlog fell from about 17 to 3 ms (idle machine). The rest was not measured alone |
| Evaluate the topology in step 0, and send corrections only if a report changes the result | Step 3, 8% to 18% of a merge, is gone. The topology step is now the longest |
| Up to three threads for one shard's file records | Not measured alone |
| One wait for all directory locks, instead of three | Overload: lock waits of the topology step 108 to 85 ms |
| No yield directly after a wait for a thread | Overload: a data step 38 to 26 ms |

Together, and with the directory calls and the purge that changed at the same time, on an idle machine with a disk, three
alternating runs of `catch-up --backlog 1200000`:

| | Convergence, s | Local p99, ms | Local p50, ms | CPU, µs |
|---|---|---|---|---|
| Before | 8.5 to 11.7 | 117 to 335 | 6.8 to 10.2 | 95 to 127 |
| After | 6.1 to 7.1 | 61 to 131 | 8.3 to 12.9 | 77 to 87 |

A site that had missed 1.2 million deletes converged in 5.3 s, of which merges took 3.7 s.

**Two faults of the pacing.** The estimate of the round trip rose by a thirty-second of each poll, so one stalled poll could set the
budget to half a second, and polls that overlap a merge never brought it down: one catch-up took 9.1 s with merges of 400 ms. It
now rises by a fraction of itself. And under a high load, the wait for the slowest local directory call alone exceeded the
budget, so cuts shrank to their minimum just when the site fell behind. Giving merges priority only once
[calls were being delayed](overload.md) came 2 s too late, and came and went. It now depends on the ratio of local to merged calls.
That change alone, on 5 sites of 10 two-core machines at 16,000 operations/s, took local p50 from 198 to 33 ms, p99 from 829 to
152 ms, and visibility from 2.9 to 2.4 s. At 24,000 offered, visibility rose from 3.5 to 4.4 s (single runs).

**Not built: two merges in flight.** Consecutive cuts nearly always share a record, so the second would wait for the first's locks,
unless it read uncommitted rows. A create and an unlink in one cut already write only a tombstone.

**Rolling an evaluation back** decoded each previous record and encoded it again. It now restores the node's bytes. In three
side-by-side runs of `measure_topology 100000`, evaluating and setting a move took 8.7, 8.2 and 7.6 µs instead of 9.2, 9.5 and 7.9.
A cluster of 15 nodes shows no difference, because the topology leader is its least busy node.

## What to try next

1. The topology step is serial, and has a flat profile. Its evaluation alone takes 10 µs for each directory operation, without
   yielding, which caps this mix near 500,000 operations/s. It decodes each record four times and walks its ancestors four times.
2. Under load, that step waits for the slowest local directory call in flight. It could evaluate against pending moves instead.
3. A commit is a quarter to a third of a merge. Its writes are copied several times on each replica, and applied without yielding.
4. Keep the row cache across checkpoints.
