# Log and network batching

## Problem

At 5,000 operations/s on each of five sites, the log threads took 21% of the servers' CPU and sockets 27%
([baseline](baseline.md)). At the target of 150,000 operations/s, a node's metadata thread has 6.6 µs per operation for
everything. Failover, broken links and idle cost were treated in the same work, because they share these timers and packets.

**All figures come from a 32-core virtual machine that other jobs shared.** Its load average was 12 for the disk table
and 40 to 105 for the rest. So variants ran at the same time where possible. Compare them with each other; the latencies
are several times those of a quiet machine.

## Roofline

One durable overwrite of written blocks on ext4, one run of 0.6 s per cell: writes/s, median, and CPU per write.

| Method | 1 writer, 4 KiB | 15 writers, 4 KiB | 15 writers, 64 KiB |
|---|---|---|---|
| `pwrite`, `fdatasync` | 2,172; 202 µs; 73 µs | 16,485; 758 µs; 150 µs | 11,197; 1,159 µs; 147 µs |
| `O_DIRECT`, `fdatasync` | 5,268; 152 µs; 42 µs | 16,905; 755 µs; 108 µs | 12,902; 1,021 µs; 110 µs |
| `O_DIRECT`, `O_DSYNC` (chosen) | 4,783; 156 µs; 54 µs | 18,277; 690 µs; 101 µs | 12,472; 1,053 µs; 108 µs |
| The same through `io_submit` | 2,585; 230 µs; 61 µs | 17,375; 798 µs; 53 µs | 14,165; 936 µs; 60 µs |

- **Disk.** Fifteen nodes get about 1,000 syncs/s each, which costs 1.5 cores, or 10 µs per operation at the target.
  `io_submit` halves that, but spends 26 to 65 µs of each write on the event loop, so it was not built.
- **Sockets.** A write on loopback costs 7 to 40 µs, mostly to wake the receiver. A node answers 10,000 calls/s at the
  target, and replies to different clients cannot share a write. That alone is 7% to 40% of its thread.
- **One commit.** A trace of an idle site shows the minimum: two appends, sent alongside the leader's own write, one write
  on each node, and two acknowledgements. A read barrier is two requests and two replies. Proposals already shared
  entries, groups shared packets, and commit indexes had no messages of their own.

## Changes

Each event loop measures its utilization, and batches only when that is high. One site at 10,000 operations/s, with
`--directories 5000 --shared-entries 5000`, six clusters at once. Two figures are two runs.

| Variant | Metadata threads, cores | Log and checkpoint threads, cores | CPU per operation, µs |
|---|---|---|---|
| All changes | 1.74, 1.79 | 0.34, 0.39 | 250, 271 |
| Without the socket writer thread | 1.82, 1.95 | 0.34, 0.35 | 217, 226 |
| Without pacing of appends and log writes | 1.69, 1.72 | 0.32, 0.39 | 244, 258 |
| With pacing always at 1 ms | 1.66, 1.74 | 0.27, 0.31 | 238, 247 |
| Without `O_DIRECT` | 1.73, 1.74 | 0.37, 0.38 | 253, 256 |
| Third run: all changes | 1.89 | 0.37 | 272 |
| The writer thread pauses for 300 µs, not 100 | 1.82 | 0.37 | 257 |
| Followers apply in a turn that sends | 1.85 | 0.35 | 270 |
| Sockets are polled every 15 tasks, not 61 | 1.85 | 0.35 | 265 |

- **The socket writer thread** takes 4% to 8% off the metadata thread, and adds 15% to 20% of CPU overall. It pays only near
  saturation: at 15,000 operations/s, in consecutive runs, p99 was 89 and 148 ms with it, 322 ms without it, and 276 and
  365 ms at the baseline. So its threshold went from 55% to 70% utilization, and its pause from 100 to 200 µs.
- **Pacing** from 60% utilization gained nothing here, and at its full 1 ms it saves 5% to 9% of CPU. In the saturated
  runs p99 was 366 ms without it. It now starts at 50% and is complete at 80%.
- **`O_DIRECT`** saves a third of a write's CPU in the disk table, and is within the noise in a cluster.
- **Deferring a follower's applying** by a turn, so that packets and replies leave first, saves no CPU. Without it, p99 was
  131 against 61 ms here, and 870 ms in the saturated runs. Those are single runs.
- Not measured by themselves: a 64 KiB buffer under TLS, which reads 4 KiB per system call; serializing once instead of
  measuring first; and decoding entries without a copy.
- **Link-time optimization.** Thin LTO changed nothing (250, 271 and 272 µs against 246, 264 and 280). Fat LTO with one
  codegen unit saves 3% to 6% (238, 252 and 258 against 255, 258 and 275), but its last step takes 318 s on one core. It
  is the profile `release-lto`.

The idle latency did not change. One process that creates symlinks through a mount had medians of 3.2, 3.6 and 3.2 ms
before and 3.8, 3.3 and 3.9 ms after, for one lookup and one commit each. The median log write took 0.64 ms of that.

### Wrong guesses

- That these layers were half of the problem. They are fixed costs, which shrink as a node nears saturation: there, the
  kernel took 13% of the metadata threads even at the baseline. At 8,000 operations/s on five sites these layers
  have about 35% of that thread, and no user-space function of theirs has 2%.
- That growing a new segment causes the slowest writes. Those writes had a p99 of 7.1 ms and the others of 7.0 ms, so
  segments are not prepared in the background.
- That `postcard::to_extend` copies a byte string as a whole. It copies single bytes, which took 8% of the log and
  checkpoint threads until the codec got its own output type.

### Not built

- Reading and decrypting on another thread. It would take about a tenth more off the metadata thread, and add two
  wake-ups to each hop. Fifteen nodes on 32 cores have no cores to spare for it.
- Lazy batches for the third replica. With three nodes each is the fast follower of some shard, and has one log for all. They were
  [built later](message-budget.md), for large sites.

## Failover

- A follower greets a leader that has missed a packet. If the connection is refused, it campaigns at once, by pre-vote.
  Killing the topology leader at 5,000 operations/s on two sites gave one second with a p99 of 250 ms, no second below
  4,674 operations/s, and no failed call. At 6,000 on five sites, no second was below 5,405 and no call failed.
  A paused or powerless leader still costs the election timeout of 0.9 s.
- The first version let the second follower campaign three ticks later. It could then win against the intended successor,
  which a test noticed. It now campaigns only when it must refuse a candidate with a shorter log.
- All shards of a lost node went to one successor. The site map now alternates the second rank. Deriving the order from
  the shard number failed as soon as placement became weighted.
- **Broken links.** Moving the leadership works only if the two nodes share a group, so in a large site it does not. A
  third node forwards their calls instead.
- **Two replicas that catch up.** An answer from a peer without state barred a replica from voting until it had caught up,
  which needs a leader. It now asks that peer again. If two disks are lost and no leader survives, the shard still
  stops, because the third replica may lack committed entries.

The tests of the last two fail when their fix is removed. `PANDOFS_SEEDS=1000..2000 cargo test -p pandofs-consensus
replicas_apply` passes.

## Idle nodes

Five sites of ten nodes, per node, on the metadata thread. The first two rows ran at the same time.

| Version | CPU | Wake-ups/s | Sockets |
|---|---|---|---|
| Before | 1.9% | 158 | 153 to 163, growing with the cluster |
| Three map sources per site, deferred heartbeat replies, one tick for all connections | 1.5% | 116 | 106 to 128 |
| A third of the heartbeats while the log does not grow | 1.1% | 95 | 98 to 118 |

The other threads add 0.1%, so the goal of 1% is missed on this machine. A node without replicas ticks once a second,
and an idle client polls the map every 10 s. Other wake-ups that remain are the store's polls and supervision, every
100 ms for each shard.

With 4,000 clients at 1,000 operations/s on one site, each node had 4,048 descriptors and about 155 MB of heap, and p99
was 9 to 14 ms in each second. In the first three seconds, while all clients connected, it was up to 1.8 s: TLS
handshakes run on the event loops of both ends.
