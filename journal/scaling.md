# Scaling

The question: does capacity grow with machines, and where does it stop? [The manual](../docs/scaling.md) has the test bed
and the current figures. All figures are single runs. The code changed between the groups of runs below.

## A benchmark on several machines

| Option | For | Against |
|---|---|---|
| One process per site, with objects and probes sent between them | Works across a real WAN | Visibility needs synchronized clocks; the channel must survive the partition; each mailbox becomes a protocol |
| Each process loads all sites (chosen) | One clock; the only new primitive is an all-gather | Client machines need a short path to every site |

The benchmark's own threads cost 26 to 27 µs per operation at saturation on 2 or 3 machines, and 90 to 180 µs when 12
machines share the load, presumably because each then sends one call per packet. It was not optimized.

## Bottlenecks

1. **Connections grew with the square of the node count.** With 100 idle nodes, each held 315 descriptors. Every process
   asked all nodes of each site for its map, and a starting chunk server greeted its whole site, and nothing closed. Now
   the map comes from three nodes, greetings are spread over half a second per node, and a connection inside a site closes
   after 20 to 40 s without use. Together they give 32 sockets at the median of 1,000 nodes; they were not measured
   apart. Relays have since replaced the greetings.
2. **The topology leader was the busiest node of every site**: its event loop was 67% busy when the median was 47% (8
   nodes, 6,000/s). Placement now weighs that shard as a fifth of all data shards. On 10 nodes at 8,000/s the leaders were
   then at about 48% against 38%, but other changes came with it, so its own gain is unknown.
3. **Fixed costs per packet.** At 1,000/s a node of 8 sent 3,300 packets a second and used 42% of a core. The cost per
   operation on 5 nodes falls from 1,237 µs at 2,000/s to 521 µs at 6,000/s. More shards mean smaller batches: at
   6,000/s it is 2,236 µs on 40 nodes. Not fixed.
4. **The merge is a serial chain.** Visibility leaves 1 s while the median event loop is under half busy. It is
   [shorter now](merge-speed.md#shortening-the-chain), and still the limit.
5. **Directory calls queue.** On one site with no merge, the topology shard alone completed 8,300 operations/s with 2,048
   in flight, and an earlier build 4,245 with 8,192. At 40 nodes p50 stays at 15 ms while p99 passes 1 s, which fits a
   limit on the 14% of calls that change directories. Locks held through a commit are the likely cause; no profile of the
   waits was taken. [Directory calls](directory-calls.md) has the fix.
6. **1,000 local processes exhausted the WAN emulator's 20,000 descriptors.** The first guess, that it held connections over a
   cut link for too long, was wrong: it also happened without a partition. On a contended machine, three other defects
   showed first. Each was fixed, and the run still failed:
   - A process whose polls for a map timed out opened three new connections a second. That search now backs off.
   - The greetings were still 199,000 TLS handshakes. Three relays per site now pass them on: under 600 calls for 40 nodes,
     against 1,561.
   - A node polled another site's map from three random nodes. It now asks replicas that it calls anyway.

   Only an idle machine showed the cause, as a steady rise of 290 descriptors a second. Every node polls a random node of the
   cluster for revocations every 10 s, and a WAN connection stayed open for 10 to 20 minutes. Those now close after 1 to 2 s. The
   emulator holds 8,200 descriptors when idle, and up to 15,600 under overload. Reading the trend first would have saved
   three runs.
7. **Overloaded chunk servers received each chunk three times**: see [the data path](data-path-speed.md). This may be why writes
   to one site gained only 1.35 times from 20 to 40 nodes. That run was not repeated, and five sites still gain only 1.28 times.

## The missed targets

| Figure | Roofline | Bottleneck | Next step |
|---|---|---|---|
| 16,000 operations/s at 40 nodes, against 60,000 | 75,000, at the rate per node of 5 nodes | One merge at a time. From 8,000/s to saturation it grows from about 80 to 340 ms: steps of 121, 67 and 12 ms, and about 140 ms outside them, mostly the commit | Overlap the commit with the next merge; merge cuts that span no shards without the topology leader |
| Local p99 of 38 ms at 2,000/s, against 31 | 10 ms for the four round trips of a move | Probably the CPU. A packet costs about 85 µs in the kernel and the tunnel; a node of 5 sends 5,000 a second at every rate | Measure on machines with real network cards |
| Catch-up at 100,000 operations/s, against 1 million | About 500,000, from the serial topology step | The same chain: event loops used 30% to 50% of a core | As in the first row. Then run 30 million, which was not done |
| p99.9 of 3.6 s while an empty node catches up, and a create of 2.005 s after the kill of a topology leader, against 2 s | | Not traced. The shards held about 2 million entries in all, and the fall of the rate suggests that calls were being delayed for merges | Log the waits of the slow calls |
| p99 of 6 times normal in a growth with 1.5 million more entries | | Not traced. By a mistake of the setup, 15 of the 20 new addresses refused every handshake, and p99 stayed high after the moves | Repeat it with all 20 |
| File data at 30% to 44% of the network, against 70% | The slowest node's limit, 58% to 72% of the median's, since placement is uniform | CPU, of which the server has under a quarter. Shipping lags the writes and has a long tail. At 40 nodes a packet carries 13 kB, against 33 kB at 5 | Fetch from fewer peers at a time; weigh placement by speed |
| The idle topology leader uses 2.3% of a core, against 1% | | It polls 24 shards ten times a second. Polling nodes five times less often took it from 3.1% to between 2.3% and 3.0% | Let shards report arrivals, and poll once a second |

## Metadata on all nodes or on a subset

Five sites of 40. With 12 data shards, 13 nodes lead and the other 27 only follow or idle. With 37, nearly all lead. The 20
nodes of the third column are what a subset of 20 would give. The first column is from an earlier build.

| p50 / p99 / visibility p99, ms | 12 shards | 37 shards | 17 shards on 20 nodes |
|---|---|---|---|
| 4,000/s | 7 / 49 / 645 | 8 / 66 / 809 | 8 / 102 / 1,211 |
| 8,000/s | 10 / 94 / 1,107 | 9 / 154 / 2,265 | 11 / 102 / 1,123 |
| 16,000/s | 16 / 701 / 8,159 | 11 / 504 / 5,386 | 20 / 332 / 4,133 |
| Highest local rate | 19,500 | 17,300 | at least 31,300 |
| Server CPU per operation at 8,000/s, µs | 1,473 | 1,777 | 1,085 |

All nodes give the lowest p50 under load, and the subset the better tail and peak.
That comparison has a flaw: the runs on 40 nodes had 12 client machines and that on 20 had 5, so they also received
smaller batches. It was repeated with 8 client machines each, the default tree, and the faster merges and directory calls:

| p50 / p99 / visibility p99, ms | 37 shards on 40 nodes | 17 shards on 20 nodes | 9 shards on 10 nodes |
|---|---|---|---|
| 4,000/s | 9 / 48 / 742 | 14 / 89 / 723 | 15 / 76 / 831 |
| 11,000/s | 11 / 87 / 1,429 | 24 / 127 / 1,437 | 34 / 182 / 1,945 |
| Highest rate | 16,000 | 14,900 | 12,900 |

All nodes now win, so the manual advises 37 shards. The highest rates are lower than above because
[calls are now delayed](overload.md) when merges fall behind. The runs on 5, 10 and 20 nodes ran at the same time, on different
virtual machines that may share hosts. Ten nodes alone, with the small tree and 4 client machines, reached 16,100.

## Failures and wrong guesses

- Dedicated topology nodes were expected to make the curve rise. It stayed flat, because the leader waits; it is not
  short of CPU.
- Spacing appends by a round trip was expected to save packets and so raise the rate. On five sites of 10, p50 at 4,000/s was
  9.1, 9.7 and 11.3 ms with 0, 2 and 4 ms of spacing, and the highest rate 16,100, 14,400 and 15,500. Dropped.
- The first attempt to grow a site ran `node add` from 20 copies of the cluster file at once, and the command rightly
  refused 18. The two nodes that joined received their replicas within 8 s.
- The first failover measurement polled `fsck` while its setup overloaded the topology shard, and one `fsck` failed
  without an entry count. Its output was not kept, so the cause is unknown. The script no longer polls.

## The topology leader's ceiling

Before [their coordination moved](directory-calls.md), a profile of directory calls alone,
on one site of a busy 32-core machine, showed the leader's event loop 80% busy at
6,800 calls/s. It coordinates each call: two rounds of locks, a commit on up to four shards, and its own apply. Above its
capacity, thousands of moves in flight also conflict on ancestors, and the rate falls. One run each, at 12,000 calls/s offered:

| Limit of concurrent calls | Completed per second | p99, ms |
|---|---|---|
| None | 9,900 | 948 |
| 256 | 10,800, and 11,700 at 20,000 offered | 346 |
| 64 | 7,600 | 1,997 |

The limit was not adopted. Calls that wait for a shard without a leader would hold its permits, and stall the others.
