# The firm's peak

**Problem.** Five sites of 40 two-core machines must carry 30,000 operations/s each, and complete at most about 19,000. This entry
has the instruments, what they show, and the changes so far. The redesign of the topology shard has [its own entry](topology-shard.md).

## What the counters show

`bench costs` on five sites of 40 two-core machines with 37 data shards, before the changes below. The tree has 100,000 directories and
30,000 entries in each shared one. One run, with steps of 10 s.

| Offered, per site | 2,000 | 8,000 | 16,000 | 24,000 |
|---|---|---|---|---|
| Completed | 2,000 | 8,000 | 16,000 | 19,500 |
| Local p50 / p99, ms | 7.9 / 36 | 10 / 50 | 14 / 100 | 46 / 1,714 |
| Visibility p99, s | 0.42 | 0.65 | 1.7 | 3.8 |
| Socket writes per call | 30 | | 8.3 | 6.9 |
| Raft packets per call | 18 | | 4.3 | 3.1 |
| Log writes per call | 8 | | 1.6 | 1.1 |

A call commits on 1.6 shards and applies 55 rows, counting all replicas and the merges of four peers.

**The tail at low load is the machines'.** Under that load, a plain round trip inside a site took 1.9 ms at p50 and 12.8 ms at p99, and
`fdatasync` 0.8 and 3.7 ms. The hypervisor withheld 15% of the CPU. A call makes two to four round trips in turn, so its p99 cannot be
far below the limit of 10 ms plus eight median round trips.

**A merge** at 16,000/s took 240 ms: 105 for step 0, of which 20 were waits for locks, 42 for step 1, 11 for later steps, and 80 to 105
for the commit. The poll before it took 27 ms, and maintenance 23. The topology shard spent 45 µs on each operation.

**The topology leader's profile is flat**, on one loaded machine with directory calls only. Evaluating a cut takes 21% of its thread,
of which 6% undo the evaluation, and mirroring the committed rows takes 20%. So a record is applied three times. Decoding and encoding
are 14% in all, walks 6% and locks 7%. Removing any one of them leaves more than 30 µs, against the 5 that the peak allows.

## Changes

| Change | Why |
|---|---|
| Polls run beside the merges | A poll moves the watermarks. Between merges, it made a write wait for its own site's merge before it could leave, and added its own time to each round. A running job's hold on the watermark is now raised by each poll. |
| Receipts, resolutions and trims wait up to 20 ms for another proposal | Nobody waits for them, and each cost an append of its own. |
| A shard has two appends in flight, unless 32 KiB are waiting | An append costs four messages and three log writes, whatever it holds. With only one in flight, 4 of 33 calls on a quiet site took a further round trip, behind periodic entries. |
| Both directions of Raft share a connection | On one-way connections, the kernel sent a bare acknowledgement for nearly every packet. |

## Result: no higher peak

The same run with all four changes, and with everything else of 0.2.0, on other machines of the same kind. Single runs on
different machines cannot show a small difference, and the changes were not measured alone.

| Offered, per site | 2,000 | 8,000 | 16,000 | 24,000 |
|---|---|---|---|---|
| Completed | 2,000 | 8,000 | 15,900 | 16,300 |
| Local p50 / p99, ms | 6.3 / 28 | 8.4 / 52 | 12 / 123 | 146 / 3,123 |
| Visibility p99, s | 0.41 | 0.64 | 2.4 | 4.5 |
| Socket writes per call | 21 | 12 | 8.4 | 6.4 to 7.4 |
| Raft packets per call | 11 to 13 | 6.9 | 4.1 | 2.6 to 3.2 |
| Log writes per call | 5.5 | 2.8 | 1.6 | 1.0 to 1.3 |

A third of the messages went at low load, and none at the peak, where appends were already batched. At the peak a merge took 320 to
360 ms, of which the topology shard had 230 to 245 for about 4,000 operations: 60 µs each, with 10 to 15 of waits for locks. That shard
alone limits the rate. A step of 20 s at 30,000 offered completed 16,900.

## Next

1. Take `mkdir` and `rmdir` off the topology shard, and log moves as inputs. Only then does a record have to be applied once.
2. Pipeline step 1 and the commit with the next step 0. The topology thread is idle for about half of a merge.
3. Give messages [a budget](message-budget.md).
