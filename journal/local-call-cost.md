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
