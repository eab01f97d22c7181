# A budget for messages

**Problem.** Five sites of 40 two-core machines saturated near 30,000 calls/s each, even without directory calls. A packet costs about
twice as much in the kernel and tunnel as in the server. At 16,000/s a call took 8.4 socket writes, 4.1 Raft packets and 1.6 log writes.

**Roofline.** A request and its reply. With 37 shards on 37 nodes, a shard commits 1,300 times a second, which can be batched. Two nodes
share only 13 transactions a second, which cannot.

## Raft

`crates/server/tests/message_budget.rs` counts in virtual time: 40 nodes per site, a round trip of 2 ms, log writes of up to 2 ms, and
nodes that stall for up to 12 ms. It has no directory calls, and processing takes no time. One seed per row.

| Per call, two sites at 30,000/s | Raft packets | Log writes | p50 / p99, ms |
|---|---|---|---|
| Before | 2.42 | 1.02 | 6.8 / 18.0 |
| The second follower is served in batches | 1.34 | 0.88 | 7.5 / 19.4 |
| Also one append in flight, not two | 0.88 | 0.69 | 8.2 / 20.1 |

At 2,000/s on five sites, the three rows have 9.2, 6.4 and 6.3 packets, and 5.4, 4.4 and 4.4 log writes. On real machines, with both
changes and a new merge, a call took 1.8 Raft packets and 1.0 log writes at 16,000/s, and 0.7 and 0.4 at 30,000/s (one run).

- **Messages are deferred after Raft has created them.** To Raft that is a slow network, so no safety argument changes. Not calling
  `send_append` for one follower does not work: each acknowledgement makes the library send it everything that is new.
- **The hedge delay is a quantile**, found by raising it after each hedge and lowering it after each timely commit. A multiple of the mean
  would not bound the number of hedges on a network with a long tail.
- **One append in flight** first applied to every shard of a busy node. A call on a quiet shard then waited for a periodic entry, which a
  test of round trips noticed in 1 of 30 seeds. It now also needs a queue on that shard, and the count is the same within 3%.

## TCP acknowledgements

On one site of 16 real nodes at 2,500 calls/s, over loopback. Each row is one run beside the same build without the change.

| Variant | Bare acknowledgements per 100 data segments |
|---|---|
| Before | 22 to 27 |
| `TCP_QUICKACK` off before each read | 2 fewer |
| Small input is read with `MSG_PEEK`, for up to two frames (chosen) | 10 to 13, and 0.5 loss probes |
| The same, only if the second frame expects a reply | 17, and no loss probes |

Few of them came from the timer. Linux acknowledges a second small segment as soon as a read empties the buffer, which is microseconds
before the reply. That is the usual order here: the outcome of one transaction, then the first request of the next. The change saves 9% of
all segments. Over loopback it saves no measurable CPU, and it was not measured alone behind a tunnel.

## Overload

Each call that took 100 ms made its router probe both followers, and ping the leader through them. Past saturation, such requests rose from
0.05 to 0.7 per call. A router now probes only a leader that has answered nothing for 200 ms. In the next run they stayed below 0.05.

That rule fails in a large site, where a client has only a few calls a second to each shard. On five sites of 40 machines at 30,000 calls a second, one saturated node
made calls of all shards overdue. Its site then received 26,000 to 57,000 requests a second beside calls, logs and merges, against about 3,000 otherwise. They went
evenly to the data nodes, which fits probes of followers, but they had no counter of their own; `requests.routing` is that counter now. A router now first asks the leader
itself, and asks the followers only if it has not answered after 100 ms. That costs a broken link 100 ms more. The change was tested only in the simulator.

## Leaders follow speed

With one shard per node, a move gives its target two leaderships. So it helps only if the target is over twice as fast, or the shards are
uneven. **A node at half speed therefore still limits such a site**; only more shards than nodes, or spare nodes, give the balancer room.
In a simulated site of three nodes and 12 shards, one of them at half speed, the first version took the highest utilization, as modelled from requests, from 150% to 72%.
The present one takes it from 178% to 85%, in six moves.

That version used windows of 10 s and a margin of 10%. On 200 machines it made 84 moves in 100 s, ten of them of a topology leader. With
equal machines it predicted a gain, because followers cost less than the assumed fifth. It now uses 30 s and 25%, one move per site at a time.
The same ramp then had ten moves, and visibility at 2,000/s fell from 1.7 s to 0.46 s; other changes came in between.

Each move also stalled the streams, and so every merge. The worst visibility during a handover, simulated with a round trip of 250 ms:

| | Sender moves | Receiver moves |
|---|---|---|
| Before | 0.46 s | 0.85 to 1.23 s |
| Batches are sent again without a pause and a probe | 0.46 s | 0.54 to 0.84 s |
| A deposed leader also names its successor | 0.46 s | 0.54 to 0.58 s |

Sending again exposed an older fault in every seed instead of 10 in 16. After a partition, the cache of batches supplied the small ones that had
been lost, so the receiver took old versions for current and fetched 25 instead of 3. A cached batch is now used only if it is full or up to date.

Real nodes also had to connect first, which takes three round trips and is not simulated. Replicas now keep those connections.

With caching clients on nine simulated nodes, the slowest call took 0.23 to 0.54 s if a leader was killed, and 0.69 to 0.95 s if it was
paused (16 seeds each, with leases of 250 ms). So the election was left alone.

## Not built

The figures are estimates, as shares of the 7 segments that a call now takes at the peak.

| Option | Gain | Why not |
|---|---|---|
| Streams and watermarks in batches per pair of nodes, without replies | 1% | They are a quarter of the messages at 2,000/s, when the machines are idle, but 2% at the peak. A node leads one shard, so a pair has one stream. TCP would acknowledge each batch anyway. |
| The outcome of a transaction travels with the next message | 2% | Only connections to the topology leader have one soon enough. Its locks would be held milliseconds longer, and `mkdir -p` waits for them. |
| The last shard commits without an outcome message | 8% | It must wait for the other shards' logs, which adds a commit to the slowest third of the calls. |
| A two-shard call continues on the other shard, with the first one's rows | 10% | Three messages instead of five, and the best next step. The body of a call reads its coordinator's memory, so it cannot move yet. |
| A busy event loop sleeps briefly, to wake less often | 3% of CPU | Wake-ups are a quarter of a server's CPU at moderate load, but they vanish at saturation, and each hop would be slower. |
