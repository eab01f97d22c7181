# Event loops

## Problem

A node ran all its shards on one event loop, so its metadata could use about one core. Five sites of three nodes left a
quarter of a 32-core machine idle at saturation, and a site that caught up merged on three cores.

All figures are single runs. *Idle* means an otherwise idle 32-core virtual machine with one virtual disk. *Busy* means
the same kind of machine at a load average of 50 to 1,000, with the benchmark at a raised priority.

## Design

A metadata loop is a complete instance of consensus, store and namespace, with its own log, engine, clock, site maps and
connections. Shards could already be on different nodes, so no protocol changed. Old-disk detection, admission, leases and
the handling of a full disk apply to each loop as they did to a node. Half of the simulator's seeds have two or three loops.

| Question | Choice | Rejected, and why |
|---|---|---|
| Shard to loop | A function of the layout. The topology shard has the first loop alone | A choice per node: Raft packets would have to be split between threads |
| Data shards | Consecutive ranges | The shard number modulo the loop count: with three nodes and three loops, one loop has all of a node's leaderships |
| Log | One per loop | A shared log: trimming, positions and back-pressure would cross threads. The tmpfs rows below bound its gain |
| Addressing | One port. The first byte of a connection names the loop, and the greeting authenticates it | A port per loop: more addresses to configure. Passing each request between threads: two more wake-ups per call |
| Between the loops of a node | Queues in memory | |
| Status | The first loop asks the others, so a node with one stalled loop counts as silent | |

The count is fixed at initialisation and equal on all nodes, because it determines which log holds a shard. The loops
divide the write buffer and the log limits. The entry cache, the row cache and the snapshot rate are per loop.

## Measurements

More processes gave a first bound. On the busy machine, `catch-up --backlog 1000000` converged in 14.2, 13.4 and 10.9 s with
3, 6 and 12 nodes per site, for 133, 161 and 179 µs of CPU per operation.

Idle, five sites of three nodes, `--shared-entries 30000 --directories 30000`. `ramp --duration 4` gives p50 / p99 in ms:

| Storage | Loops | 2,000/s | 8,000/s | 15,000/s | Completed of 25,000 | Catch-up of a million, s | Its p99, ms | Peak CPU |
|---|---|---|---|---|---|---|---|---|
| Disk | 1 | 2.4 / 17 | 7.7 / 45 | 22 / 161 | 24,100 | 9.6 | 185 | 70% |
| Disk | 3 | 5.4 / 13 | 12 / 46 | 26 / 187 | 23,100 | 8.1 | 96 | 79% |
| Disk | 5 | 8.0 / 18 | 21 / 110 | 48 / 236 | 18,900 | 7.7 | 111 | 77% |
| tmpfs | 1 | 1.3 / 4.3 | 4.5 / 15 | 12 / 70 | 24,600 | 8.1 | 138 | 76% |
| tmpfs | 3 | 1.2 / 4.9 | 4.0 / 17 | 13 / 80 | 24,500 | 5.7 | 75 | 95% |
| tmpfs | 5 | 1.4 / 6.2 | 4.1 / 23 | 13 / 153 | 23,800 | 6.0 | 76 | 99% |

With fewer sites, each node has more cores. Busy, on disk, `ramp --duration 3`:

| Sites | Loops | p50 / p99, ms | Highest rate per site |
|---|---|---|---|
| 1 | 1 | 21 / 186 at 20,000/s | 27,700 |
| 1 | 4 | 13 / 48 | 41,400 |
| 2 | 1 | 24 / 120 at 15,000/s | 25,500 |
| 2 | 4 | 11 / 65 | 33,000 |

An idle node of five sites uses 1.0%, 2.1% and 3.1% of a core with 1, 3 and 5 loops.

**The default is one loop.** The guess that the idle quarter of the machine would become throughput was wrong: more loops
have smaller batches, so the kernel's share rises from 20% to 35% of the machine and uses it up. And 45 or 75 logs saturate
a disk that completes about 17,000 durable writes a second. Several loops pay for catch-up, and for nodes with spare cores.
Nodes with many cores and a disk each were not measured.

## A bug that the new seeds found

One of the first 3,000 seeds did not converge. The cause does not depend on loops. A shard fetches file data and merges the
version as complete, while the site's stored position is still before it. A new leader fetches again from that position. If
the data has been replaced and collected by then, it found no `Incomplete` row from which to learn the replacement, and waited
forever, as did `sync`. A merged operation without that row now counts as complete.
`a_new_leader_does_not_wait_for_data_that_its_site_has_fetched_and_freed` fails without the fix.

## The tail on disk

At 3,000 operations/s on five sites, p99 is 5 to 6 ms on tmpfs, and 11 to 46 ms on the disk. **The cause is still not
established**, but at this rate it is not a stall of the whole disk, as [merge speed](merge-speed.md) had assumed. Idle, with
`metadata --rate 3000 --shared-entries 10000 --directories 10000` for 12 to 22 s:

| Suspect | Test | Result |
|---|---|---|
| The device stalls | Its counters, sampled every millisecond | No 12 ms without a completed flush in six runs. 31,000 writes and 5,000 flushes a second |
| ext4 journal commits | Kernel stacks | The file system has no journal |
| Checkpoints and compaction | Engines on tmpfs | p99 of 25 and 46 ms, against 22 and 23 |
| Discards | Runs are never deleted | 26 ms |
| Replicas checkpoint together | Random thresholds | 23 ms |
| Logs share blocks of the inode table | A block group for each log | 33 ms, against 17. Writing the inode for its mtime takes about a tenth of a log write |
| Slow log writes | Each one timed | Two runs had none above 9 ms, and yet a p99.9 of 55 and 67 ms |
| Waits for merges, or deadlock timeouts | The phases of each call above 20 ms | Fewer than 1 in 100 gave up a lock. Nearly all were slow in their commit, and about 30% also while locking |
| An event loop stalls | Each run of 10 ms without a wait or a socket write | 4 to 20 per run, of up to 35 ms. They match only a few of the slow periods |
| The allocator | No purging; no huge pages | 15 and 35 ms, against 11 and 19 |

In the first run on a new machine, and on the busy one, most log writes above 8 ms created or extended a segment. That ends
within seconds, when segments are recycled, so they are still not prepared in the background.

**A lead.** With appends and log writes always 1 ms apart, one run had a p99 of 8.5 ms, a p99.9 of 15 ms and 2 calls above
20 ms. The five runs around it had 11 to 35 ms, 29 to 82 ms, and 350 to 3,300 such calls. Its p50 was about the same, and its
CPU 7% lower. It was not adopted on one run, because it slows callers that wait for each reply. On the busy machine, pacing
between 30% and 50% of utilization cost 6% and 19% of the rate with four calls in flight, and left p99 unchanged. On ten
two-core machines per site, appends 2 or 4 ms apart gained nothing.

## What to try next

1. Repeat the paced run, and trace one slow commit through its three replicas.
2. One log for all loops of a node, if nodes must share a disk.
3. Less CPU per operation. It, and not the number of loops, limits five sites on 32 cores. No function has 5% of the profile.
