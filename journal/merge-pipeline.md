# Overlapping the stages of a merge

**Problem.** On five sites of 40 two-core machines at 16,000 operations/s per site, a merge took 240 ms, and visibility p99 was 2.4 s.
Its stages ran one after the other, and the topology leader carried all messages between shards.

## Instruments

`cargo run --profile simulation -p pandofs-simulator --example measure_merges 37 1000 16 0` runs 40 nodes per site in virtual time,
with 125 ms between sites. Computation is free there, so it shows only waits. The slowest of 37 round trips takes 31 ms, and a
merge four of those: two steps, and two for the commit, which is a call to each leader and its append.

`bench costs` now separates work from waits. One run on the 200 machines, after the first row of the table below, at 30,000 offered:

| Operations in the cut | Step 0 | Step 1 | Step 2 | Prepare | Apply | Maintenance |
|---|---|---|---|---|---|---|
| 41,000, of which 5,100 on the topology shard | 110 ms | 72 | 22 | 80 | 24 | 45 |
| 3,700, at 8,000 offered | 18 | 14 | 2 | 25 | 2 | 4 |

So the old "commit" of 80 to 105 ms was two rounds to the slowest machine, the replication of all writes, the topology leader's own
apply, and the commits of maintenance jobs, which that counter included. The data shards worked for 24 ms each, and otherwise waited.
My guess from the simulator, that round trips dominate, was wrong at the peak: every stage grows with the cut.

## Changes

| Change | Its own effect |
|---|---|
| A long merge polls for the next cut during its commit. In a backlog, shards decode the next cut during the merge. Messages over 16 KiB per shard go directly. Recalls start after each step. The outcome leaves before the topology leader applies it. Cuts are sized by work time. | Simulated visibility p50 / p99 from 578 / 712 to 528 / 661 ms, for 37% more polls. On the machines, the peak rose from 16,300 to 26,500/s, together with the changes of the topology shard and of Raft. |
| Directories are collected inside merges | 536 / 643 ms, and no maintenance job in 12 s instead of 45. On the machines those jobs had taken 17 to 48 ms per merge. |
| Data shards update the entries of files during the topology shard's step 0 | Not measured alone, and virtual time cannot show it. See below. |
| Shards stage their writes in the log at the end of each step | The same |

**The last three rows show no clear gain on the machines.** A second run, with caching clients and on other machines, completed 27,800/s.
A cut of 51,000 to 57,000 operations took 228 to 242 ms for step 0, 102 to 109 for step 1, 2 for step 2, 83 to 106 to prepare and 6 to 12
to apply. That is 8.0 µs per operation, against 8.6 before. Visibility p99 was 1.4 s at 16,000/s, and 6.8 s at 30,000 offered. The topology shard
works for 28 to 48 µs per operation of its own, which now includes pruning and the previous merge's rows. Its step 1 encodes and prunes, and may
therefore be what step 1 waits for; the counters do not separate that. Longer time slices on the topology leader, and pruning outside the
steps, are the next things to try.

**Flow control.** A cut's limit used to follow the whole duration of a merge. That needed an estimate of the round trip, a rule for when merges
have priority, and a decay, which made cuts partial again and again at a steady load. Shards now report the time that they work, without
waits for locks, and all three are gone. So are the two ratios for maintenance. [Overload](overload.md) has the limit on calls. One budget of
250 ms replaces 60 ms for a light load and 350 for a heavy one. Its cost is larger cuts in the catch-up of a small site: three nodes on a loaded
machine had a local p99 of 460 ms with a budget of 150, and 850 ms with 250 (single runs, at different loads).

## Not built

- **All messages from shard to shard.** That is 1,369 calls per merge instead of 74. At the peak, the topology leader relayed 0.6 MB per
  merge, 15 KiB per shard. Only a backlog needs direct calls.
- **Two merges in flight.** The topology shard evaluates a cut against the committed result of the previous one, and its step 0 is the longest
  stage. So only the data shards' step 0 could start early, and that is hidden already. Choosing a cut earlier also makes it older: a period of
  three rounds and a latency of five give the same worst visibility as four and four. A real gain needs a second, speculative copy of the
  topology. It could overlap the remaining three rounds, and is the next step for a catch-up.
- **Preparing at the end of step 1.** The commit timestamp must exceed those of all calls whose locks the step waits for, so it is not known then.
- **Coalescing across cuts.** A cut already writes each record and header once, and only a tombstone for a file that it creates and deletes. A
  tombstone cannot be omitted, because a concurrent edit may follow in a later cut.
- **Tuning the data shards.** In a catch-up, a site of three nodes spent about 30 µs of CPU per operation, on a loaded machine. The merge's own
  functions had about a fifth of that, and none over 5%. The rest was checkpoints, the log, sockets and page faults.
- **Letting the watermark pass a transaction whose `Resolve` is not logged yet** would save one round of visibility. But the next leader would
  lack items that a peer has, which looks like a restored site.

Locks are still held until the commit. In that catch-up, 0.1% to 0.2% of local calls waited for a merge.
