# Where the time goes at full size

**Question.** Does the whole firm's load hold on five sites of 40 machines, and if not, what do the machines do meanwhile? One machine cannot
answer that. With three nodes for each site, all work competes for the same processors, and no shard waits for a slower machine.

## Test bed

Five sites of 40 virtual machines, with 37 data shards. The three nodes of each topology shard have 8 cores, and the others 2. Sites are 80 to 250 ms
apart, without loss, and a round trip inside a site takes 2 ms. Twelve further machines make the calls, on the default tree. Traffic crosses tunnels that use
the node's own cores, and processors differ by up to a factor of 2. Each figure is from one run. [The manual](../docs/benchmarks.md#where-the-time-goes) has the
recording commands.

    pandofs bench ramp --rates 8000,16000,22000,30000 --duration 15 --max-in-flight 6000 ...
    pandofs bench catch-up --backlog 30000000 --max-in-flight 12000 ...

## The first run

This is commit `57d82a0f`. Its [search for moves out of private directories](catch-up-regression.md) was known to be quadratic, and would have hidden
everything else. So the catch-up, and a second ramp, used a **diagnostic build without that search**, which is not a product. The ramps were verified. The catch-up
was not: its final `fsck` held all five sites in memory, and was killed at 32 GiB. Its time is read from the nodes' counters.

| | Peak load | Peak load, without the search | Backlog of 30 million, without the search |
|---|---|---|---|
| **Result** | 15,400 of 22,000 calls a second | 21,500 of 30,000 calls a second | 78 s |
| **Limit**, counted below | About 40,000 | About 40,000 | About 4 s |
| Local call, typical / slowest 1% | 54 / 4,500 ms | 51 / 3,800 ms | Lost with the report; the mean was 20 ms |
| Visibility, slowest 1% | 9.3 s | 13.7 s | |
| The same at 8,000 calls a second | 9.6 / 172 ms; 2.3 s | 9.4 / 67 ms; 0.91 s | |
| **Phases: half / 90% / last of the nodes** | | | At the site that was cut off |
| Receiving the backlog | | | 11 / 17 / 40 s |
| Merging the backlog | | | 75 / 76 / 78 s |
| Steps of one merge, on the data shards | 53 / 120 / 250 ms | 148 / 261 / 475 ms | 321 / 570 / 917 ms |
| Steps of one merge, on the topology shard | 341 ms | 154 ms | 792 ms |
| Commit of one merge, which waits for all shards | 68 ms | 102 ms | 75 ms |
| One whole merge | 552 ms | 613 ms | 1,116 ms, and 230 between two |
| **The median data node's two cores** | | | |
| Computing in the node process | 23% | 26% | 22% |
| Sending: the kernel and the tunnel | 35% | 38% | 30% |
| Withheld by the hypervisor (worst node) | 3% (56%) | 5% (58%) | 4% (42%) |
| Idle, waiting for the other shards | 39% | 30% | 43% |
| Its disk is busy | 13% | 12% | 11% |
| **The topology leader's eight cores**: computing / idle | 11% / 62% | 11% / 66% | 17% / 63% |
| **The slowest data node against the median**: step time; operations | 3.5 to 9.8; 1.8 to 3.2 | 5.0 to 10.2; 1.7 to 3.0 | 3.9; 2.0 |

Rows about merges give the median of the five sites. A node counts as finished at 95% of its work, because calls go on beside the backlog.

**The limits.** At 26,000 calls a second, the median data node spends 64% of its cores on computing and sending, so it would be full near 40,000. That
is the limit with today's cost of a call. For the backlog, the site that was cut off merges 28 million operations, of which 3.6 million change directories.
Their 1.7 GB cross the network in 0.3 s, over 40 links. The prototype of the merge needs about 6 µs for an operation, which is 2.3 s on 74 cores. Moves are
checked for cycles in one order, at about ten cache misses or 1 µs each, which is 3.6 s. With today's cost of an operation, and no waiting, it would be 18 s on the data
nodes and 38 s on the topology leader.

**The machines mostly wait.** All shards of a site finish the backlog together, so the table of whole phases shows no tail. The tail is inside each merge, which
waits for its slowest shard in each step, in its commit and in its poll. The last shard needs three to five times as long as the median one. The causes:

| Why the last ones were last | Evidence |
|---|---|
| More work | At each site, three nodes led two shards, and three led none. The balancer only moved a leadership to a follower that led two fewer. |
| A slower machine | The hypervisor withheld 30% to 58% of the time of a few nodes at each site. Their followers were idle. |
| Waiting for their own machine | On the slowest node, steps took 545 ms of each second, but their threads ran for 180. They have the lowest priority, and there are two cores. |
| One thread | The topology leader needs 11 µs for each directory operation, in series, while five of its cores are idle. |

## The second run

Commit `13f085c9` had an even spread of leaders, a [search that compares moves only below a barrier](private-directories.md), several threads in the topology
shard's first step, larger cuts, and a rule that moved leaderships off machines with much stolen time. Each had looked good on one machine. These were
other virtual machines, of which the hypervisor withheld 11% at the median. Neither workload was verified: `fsck` failed as described below, and the catch-up was stopped.

| | Peak load | Backlog of 30 million |
|---|---|---|
| **Result** | 24,300 of 30,000 calls a second at the slowest site, and 28,700 or more at the others | **Unfinished after 100 s**, with about half merged and a falling rate |
| Local call, typical / slowest 1% | 46 / 2,000 ms; at 16,000 a second 15 / 98 ms | |
| Visibility, slowest 1% | 7.9 s; at 16,000 a second 1.6 s | |
| Steps of one merge on the data shards: half / 90% / last | 157 / 320 / 485 ms | 107 / 211 / 328 ms |
| Steps of one merge on the topology shard | 348 ms, of which 243 wait for the locks of local calls | 395 ms; up to 1,700 at the other sites |
| The median data node: computing / sending / withheld / idle | | 15% / 22% / 11% / 51%, over all sites |

Two changes failed at this size.

- **The search still walked.** It no longer compared moves, but it visited the ancestors and the stored moves of every moved directory, in each merge. After a partition
  with 2 million moves, that took 690 to 810 ms of each second at the connected sites. All other phases of the topology shard took under 40 ms there. The runs on one
  machine had a tenth of the moves.
- **Stolen time does not identify a slow machine.** It rises with a machine's load, so the verdict followed the leaderships. Up to ten nodes of a site counted as slow, one site
  moved 129 leaderships in seven minutes, and about ten nodes ended with two. Each move aborted the running merge, and ended the snapshot that `fsck` was reading.
