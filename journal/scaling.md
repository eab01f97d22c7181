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
   apart. The price: in a site of 200, the repair of a wiped node's chunks can start 100 s later.
2. **The topology leader was the busiest node of every site**: its event loop was 67% busy when the median was 47% (8
   nodes, 6,000/s). Placement now weighs that shard as a fifth of all data shards. On 10 nodes at 8,000/s the leaders were
   then at about 48% against 38%, but other changes came with it, so its own gain is unknown.
3. **Fixed costs per packet.** At 1,000/s a node of 8 sent 3,300 packets a second and used 42% of a core. The cost per
   operation on 5 nodes falls from 1,237 µs at 2,000/s to 521 µs at 6,000/s. More shards mean smaller batches: at
   6,000/s it is 2,236 µs on 40 nodes. Not fixed.
4. **The merge is a serial chain.** Visibility leaves 1 s while the median event loop is under half busy. Not fixed.
5. **Directory calls queue.** On one site with no merge, the topology shard alone completed 8,300 operations/s with 2,048
   in flight, and an earlier build 4,245 with 8,192. At 40 nodes p50 stays at 15 ms while p99 passes 1 s, which fits a
   limit on the 14% of calls that change directories. Locks held through a commit are the likely cause; no profile of the
   waits was taken. Not fixed, and the first thing to fix.
6. **The WAN emulator stopped answering** on its control socket during a partition of 1,000 local processes. The likely
   cause is its limit of 20,000 descriptors: it held each new connection over a cut link for 15 s, while the nodes gave up
   after 4 s and tried others. It now drops them after 4 s. The run has not been repeated, so the fix is unconfirmed.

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

All nodes give the lowest p50 under load, and the subset the better tail and peak, so the manual advises 12 to 17 shards.
The comparison has a flaw: the runs on 40 nodes had 12 client machines and that on 20 had 5, so they also received
smaller batches. The default of 12 stays.

## Failures and wrong guesses

- Dedicated topology nodes were expected to make the curve rise. It stayed flat, because the leader waits; it is not
  short of CPU.
- The first attempt to grow a site ran `node add` from 20 copies of the cluster file at once, and the command rightly
  refused 18. The two nodes that joined received their replicas within 8 s.
- The first failover measurement polled `fsck` while its setup overloaded the topology shard, and one `fsck` failed
  without an entry count. Its output was not kept, so the cause is unknown. The script no longer polls.

## The topology leader's ceiling

A profile of directory calls alone, on one site of a busy 32-core machine, showed the leader's event loop 80% busy at
6,800 calls/s. It coordinates each call: two rounds of locks, a commit on up to four shards, and its own apply. Above its
capacity, thousands of moves in flight also conflict on ancestors, and the rate falls. One run each, at 12,000 calls/s offered:

| Limit of concurrent calls | Completed per second | p99, ms |
|---|---|---|
| None | 9,900 | 948 |
| 256 | 10,800, and 11,700 at 20,000 offered | 346 |
| 64 | 7,600 | 1,997 |

The limit was not adopted. Calls that wait for a shard without a leader would hold its permits, and stall the others.
