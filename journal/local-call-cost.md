# The CPU cost of a local call

## Problem

A local mutation cost about 150 µs of CPU at its own site, most of it on the event loops, which limited both throughput
and p99 latency. The profile was flat. Its largest entry was mimalloc's fast path, with 11% of the event loops, and 94% of
those samples were on one load: that of the next pointer in a free block.

## Method

The variants ran at the same time on one busy 32-core machine (load average 30 to 60), each as a cluster of two sites with
its data in memory. Only figures of one run can be compared, and they vary by about 3%. Each comparison had three runs.

    pandofs dev up DIRECTORY --sites 2 --mounts 0
    pandofs bench metadata --cluster DIRECTORY --rate 40000 --duration 8 --directories 50000 --shared-entries 10000

That rate saturates the clusters. At 15,000 calls per second the allocator's cache seemed to gain only 1%, probably because
a less busy node batches less and so spends what it has saved.

## Gains

| Change | Throughput, by run | CPU per operation, by run |
|---|---|---|
| Fewer allocations and replies | +9.8%, +3.6%, +7.3% | -7.0%, -3.4%, -6.8% |
| Request slots per shard | +6.2%, +1.4%, +4.6% | -4.7%, -0.1%, -3.8% |
| A per-thread cache in front of mimalloc | +5.2%, +9.4%, +6.0% | -5.5%, -3.3%, -4.4% |

**Fewer allocations and replies** is a set of changes that are each too small to measure. Row keys, row values, lock lists
and the planner's maps stay on the stack. The planner takes over the entries and the record that a call's checks have read.
A remote read does not repeat its key in the reply. `Resolve` and `Release` are one-way messages: the participant's timeouts
covered their loss already. A request's future is no longer stored twice in its task.

**Request slots.** A client had one pool of slots, so each slot got a session row on every shard, and each row was read
rarely: half of the time of a session read was in the storage engine. With a pool per shard, a few rows take most requests.

**The allocator's cache.** mimalloc hands out the other free blocks of a page before it reuses a freed one, so most
allocations missed the CPU's caches. A stack of the 32 last freed blocks of each size up to 1 KiB cut the fast path's
share from 9.5% of the event loops to about 2% of the process. It costs 110 lines with `unsafe` code. The system allocator
has such a cache too, but used 5% more CPU than plain mimalloc (one run, at 15,000 calls per second).

## What gained nothing

- One topology update for all `Directory` rows of a transaction, to share the walks that look for cycles: -0.9%, +2.4% and
  +0.1% of throughput. Dropped.
- Shrinking each lock table after a burst, against 2.4% of the event loops in its lookups: -0.5%, +1.9% and 0.0%. Dropped.
- An idle shard supervises its transactions every 400 ms instead of every 100 ms, and all shards of a node tick together. An
  idle node of a five-site cluster went from 1.44% to 1.39% of a core, and from 105 to 99 context switches per second (one
  run). The change is kept, but the guess that this timer mattered was wrong.
- A directory rename was thought to need a redirect. `Rename::is_directory_hint` avoids it already.

## What remains

By share of the event loops before the last two changes: row reads 17% (5% in `pread`, and 6% in indexing recent writes and
folding their deltas), applying log entries 16%, and cache misses in the topology's node map 3%.

## A regression that is mostly latency

With unions, retention and the merge poller, five sites of 3 nodes completed 16,700 to 17,300 calls a second of 20,000 offered,
against 19,400 with the build `8ce8c1f`. The guess was that the machine had run out of CPU. It had not: two of each site's three
event loops are saturated in both builds, and the nodes' total CPU time differs by about 4%. User time rose by 9%, and system time
fell by 6%.

The method was `bench ramp --rates 2000,10000,20000 --duration 5 --shared-entries 30000 --seed 1`, on an otherwise idle virtual
machine of 32 cores. Each of the three series had its own machine, and a figure with * was the first run on it. Those runs had
about 30% more system time, probably from first touches of memory. In series 1 and 2, `bench costs` ran once a second beside all
builds but the old one, so only series 3 is a fair comparison with that.

| Series | Variant | Completed of 20,000/s | Its p50, ms | p50 at 10,000/s, ms | User CPU, s |
|---|---|---|---|---|---|
| 1 | `8ce8c1f` | 18,986*, 19,472 | 46, 35 | 7, 7 | 250, 249 |
| 1 | New build | 17,589, 16,516 | 90, 76 | 14, 13 | 274, 268 |
| 1 | `merge_interval` of 120 ms | 19,480, 19,231 | 73, 80 | 14, 11 | 264, 259 |
| 1 | No `Displaced` rows, and at most 512 directories collected per job | 18,034, 19,336 | 92, 73 | 12, 11 | 273, 270 |
| 1 | `min_offloaded_bytes` of 2 KiB | 16,815, 17,404 | 99, 89 | 13, 12 | 276, 270 |
| 2 | New build | 18,306 | 80 | 12 | 276 |
| 2 | `FULL_BATCH_BYTES` of 4 KiB | 14,674*, 18,801, 19,490 | 132, 65, 63 | 19, 12, 11 | 267, 265, 266 |
| 2 | Appends never wait for a commit | 17,097, 19,185, 18,442 | 108, 58, 82 | 15, 10, 11 | 273, 268, 268 |
| 2 | 4 KiB, and `merge_interval` of 80 ms | 15,961, 19,501, 18,760 | 155, 65, 64 | 15, 12, 11 | 261, 259, 257 |
| 3 | `8ce8c1f` | 19,400, 19,648, 19,630 | 35, 29, 35 | 9, 7, 7 | 241, 242, 243 |
| 3 | New build | 17,724, 19,488, 19,509 | 79, 62, 68 | 12, 10, 15 | 265, 259, 265 |
| 3 | `FULL_BATCH_BYTES` of 4 KiB | 16,531*, 19,527, 19,481 | 125, 59, 70 | 17, 11, 13 | 261, 261, 268 |

The completed rate has two modes. The slow runs have a p99 of 0.4 to 1.3 s, which fits the delays of [overload](overload.md)
control, and most runs on a contended host were slow. So 20,000/s is just at the new build's limit, and just below the old one's.

None of the variants was adopted. The smaller batch looked like a gain in series 2, but not in series 3, and sends about half as
many Raft packets again. A longer merge interval saves 3% of user time, and costs 40 ms (at 80) or 130 ms (at 120) of visibility p99
at a low load. No variant restored the p50, whose cause is not established.

Profiles of both builds, side by side on an overloaded machine, were flat, with 6% more samples on the event loops. The largest
increases, each at most 1% of those loops, were folding header deltas and decoding headers (both doubled, presumably by the mtime
digest), decoding placements, and scans of the stream logs. At 20,000/s, a third of a merge is its commit, and another quarter to
a third is the topology step's wait for the locks of local calls.
