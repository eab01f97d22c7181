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

## After the redesign

Three changes were built side by side: [the topology shard](topology-shard.md), [overlapped merges](merge-pipeline.md) and
[a message budget](message-budget.md). Each entry has its gains alone, from counts or on one machine. On five sites of 40 they were
measured only together, in single runs on different machines.

| Commit | Clients | Peak per site | Local p99 / visibility p99 at 8,000/s | At 16,000/s |
|---|---|---|---|---|
| Before | Library | 16,300 | 52 ms / 0.64 s | 123 ms / 2.4 s |
| `bad5582` | Library | 26,500 | 56 ms / 1.5 s | 87 ms / 2.3 s |
| `01baa4c` | Caching, with leases of 500 ms | 27,800 | 68 ms / 0.66 s | 368 ms / 1.4 s |
| `d668659`, two minutes on the default tree | Caching | 25,500 at the slowest site, 28,900 on average | | |

**The target is missed.** One site carried the whole 30,000/s, with merges of 290 to 640 ms, but no rate meets the latency limit, and
visibility stays within a second only up to a rate between 8,000 and 16,000.

**Roofline.** At 30,000/s a sampled data node had 15% to 24% of its two cores idle, and the tunnel used more CPU than the server. So
these machines allow roughly 36,000/s at 4.5 socket writes per call, however fast merges become.

**Bottleneck.** The topology leader needs 28 to 48 µs of elapsed time per merged directory operation, although its event loop computes
for about 6 on the large machine. Timers around each phase, on two-core machines with 2,000 directory calls a second and no WAN delay,
gave these milliseconds per merge, scaled to 400 operations. Each column is one site, and so another machine.

| Phase | Default | Default | Slices of 2 ms | Fewer hand-offs to workers | Both |
|---|---|---|---|---|---|
| Decode | 1.5 | 1.3 | 1.5 | 0.8 | 0.6 |
| Apply to records | 1.5 | 1.3 | 1.7 | 0.9 | 0.6 |
| Previous merge's rows | 0.4 | 1.0 | 0.3 | 2.0 | 0.2 |
| Evaluate | 2.0 | 1.4 | 1.5 | 2.6 | 1.5 |
| Route | 1.6 | 1.4 | 2.1 | 1.2 | 0.7 |
| Encode | 0.9 | 0.7 | 0.9 | 0.5 | 0.4 |
| Prune | 2.9 | 2.2 | 2.1 | 3.3 | 1.9 |
| All work | 11.6 | 9.8 | 10.6 | 12.3 | 6.6 |

No phase sleeps. Work that moved to worker threads is still in series, and pruning is a quarter. The last column suggests a gain from
both switches, but machines differ by as much, so neither was changed.

**Under faults**, at 20,000/s beside the history checker, the slowest site fell to about 14,500/s after the second of five
faults, and did not recover in the remaining minute. The cause is not established. The limit that `d22eac3` puts on a site
without a backlog is the first suspect, and the checker's directory races, which take the slow path, the second.

## Next

1. Trace that loss of capacity. Compare `catch-up` with the previous version on an idle machine: the larger cuts may have raised its local p99.
2. Take pruning off the critical path, and decode and route on several threads or ahead of the merge.
3. Continue a call on its second shard, which needs three messages instead of five.
4. Two merges in flight, and coalescing across cuts. A backlog of 30 million and 1,000 nodes have not been run on this design.
