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

## The third run

Commit `45c465de` has neither failure. Its remaining walks came from a defect: each undone crossing move counted as a new barrier. It also lets local moves pass a merge, and
writes the log on a thread of its own. **A request for the full size was refused, and this run has 30 machines for each site**, with 27 data shards, and eight machines make the calls. Its figures
are therefore not those of the full size, and the gains cannot be told apart from each other or from the change of machines.

| | Peak load | Backlog of 30 million |
|---|---|---|
| **Result** | 29,900 of 30,000 calls a second, for 15 s, verified | 51.8 s, verified |
| **Limit** | About 40,000, with today's cost of a call | About 4 s; 14 s with today's cost of an operation |
| Local call, typical / slowest 1% | 34 / 308 ms | 9.4 / 102 ms |
| Visibility, slowest 1% | 3.7 s | |
| **Phases: half / 90% / last of the nodes** | | At the site that was cut off |
| Receiving the backlog | | 8 / 10 / 12 s |
| Merging the backlog | | 49 / 49 / 49 s |
| Steps of one merge, on the data shards | 132 / 299 / 499 ms | 189 / 356 / 570 ms |
| Steps of one merge, on the topology shard | 285 ms, of which 178 wait for locks | 318 ms, of which 52 wait for locks |
| Commit of one merge | 71 ms | 38 ms |
| One whole merge | 574 ms, for 74,000 operations | 651 ms for 378,000, and 95 between two |
| **The median data node's two cores** | | |
| Computing in the node process | 31% | 28% |
| Sending: the kernel and the tunnel | 39% | 32% |
| Withheld by the hypervisor (worst node) | 7% (48%) | 4% (29%) |
| Idle, waiting for the other shards | 22% | 36% |
| Its disk is busy | 12% | 12% |
| **The topology leader's eight cores**: computing / idle | 13% / 63% | 20% / 72% |
| **The slowest data node against the median**: step time; operations | 1.8 to 4.1; 1.0 to 2.4 | 2.1; 1.0 |

The limits are counted as for the first run. The data nodes computed for 750 core-seconds, which is 14 s on their 54 cores.

### The peak does not last

The step of 15 s was too kind. Two further runs offered 30,000 calls a second for 45 s, each on a new cluster on the same machines. Both were verified.

| | Completed at the slowest site | Local call, typical / slowest 1% | Visibility | Failed calls |
|---|---|---|---|---|
| The default tree, without a fault | 27,300 a second | 399 ms / 9.5 s | 15.5 s | 1 timeout in 6.4 million |
| 20,000 directories; a topology leader is killed at 11 s, and another site's data leader at 28 s, each for 8 s | 25,300 a second | 602 ms / 6.4 s | 8.3 s | None in 6.3 million |

The latencies include the time that calls queue at the clients. In the first run, some site completed almost nothing in seconds 2, 3 and 7. In the second, the rate had fallen before the
first kill, so it does not show the cost of a failover. Neither run's counters were kept, and the causes are not known.

## The full size with 0.5.0

**Question.** Do five sites of 40 machines hold 30,000 calls a second each for 300 s, with a visibility p99 of 1 s, and merge a backlog of 30 million in 30 s?
**They hold the rate, and miss both other targets.**

The test bed is that of the first run, with 37 data shards and twelve client machines. *Before* is `5ddbb165`, which has the bug fixes of 0.5.0 and none of its speed work.
*After* is `23cd0842`. Each figure is from one run, **and the two builds ran on different machines**: the hypervisor withheld 10% and 13% of the median data node before, and 5% and 4%
after. So only large differences count, and 0.4.0 was not run at this size.

    pandofs bench metadata --rate 30000 --duration 300 --max-in-flight 6000 --clients 24 --threads 12 --machines 12
    pandofs bench catch-up --backlog 30000000 --max-in-flight 12000 --clients 24 --threads 12 --machines 12

| | Load before, 90 s | Load after, 300 s | Backlog before | Backlog after |
|---|---|---|---|---|
| **Result** | 24,670 a second, verified | 29,970 a second, verified | About 95 s by the counters, not verified | 66.4 s, verified; the heal took 3 s of that |
| **Limit** | | About 47,000 with today's cost of a call | | About 4 s; 20 s with today's cost of an operation |
| Local call, typical / slowest 1% | 188 ms / 21 s | 47 ms / 13 s | | 11 / 230 ms |
| Visibility, slowest 1% | 85 s | 21 s | | |
| Calls that timed out | 1,240 of 13 million | 1,602 of 45 million | | None |
| **Phases: half / 90% / last of the nodes** | | | | At the site that was cut off |
| Receiving the backlog | | | | 11 / 13 / 18 s |
| Merging the backlog | | | | 59 / 60 / 61 s |
| Steps of one merge, on the data shards | 163 / 329 / 724 ms | 127 / 217 / 325 ms | 180 / 320 / 584 ms | 287 / 460 / 964 ms |
| Steps of one merge, on the topology shard | 553 ms, of which 371 wait for locks | 203 ms, of which 78 wait for locks | 334 ms, of which 97 wait for locks | 616 ms, of which 66 wait for locks |
| Commit of one merge | 167 ms | 107 ms | 68 ms | 212 ms |
| One whole merge | 1,053 ms, for 86,000 operations | 496 ms for 70,000 | 689 ms for 219,000 | 1,388 ms for 745,000 |
| **The median data node's two cores** | | | Over all sites | At the site that was cut off |
| Computing in the node process | 24% | 26% | 16% | 24% |
| Sending: the kernel and the tunnel | 35% | 37% | 23% | 29% |
| Withheld by the hypervisor (worst node) | 10% (59%) | 5% (55%) | 13% (64%) | 4% (54%) |
| Idle, waiting for the other shards | 29% | 31% | 47% | 42% |
| Its disk is busy | 11% | 8% | 13% | 11% |
| **The topology leader's eight cores**: computing / idle | 11% / 47% | 14% / 67% | 15% / 50% | 22% / 65% |
| **The slowest data node against the median**: step time; operations | 1.7 to 5.0; 0.9 to 1.9 | 1.4 to 2.7; 1.2 to 1.7 | 2.7; 1.9 | 3.6; 1.0 |

Under the load, rows about merges give the median of the five sites. The median data node spends 63% of its cores at 30,000 calls a second, so it would be full near 47,000. For the backlog,
the data nodes computed for 1,090 core-seconds, which is 15 s on their 74 cores, and the topology shard worked for 20 s in series.

### What the first of these runs found

**One saturated node stopped all merges of its site for 50 s,** at two of the five sites. It had 2.4 times the median's calls on a machine of which half was withheld. The poll of all shards
queued behind those calls, and missed its 700 ms each time. No run on one machine had shown that, because there all nodes slow down together. The [fix](overlapping-merges.md) lets a slow shard delay a merge.
Clients also sent 40,000 further requests a second to a site, which were probably probes of overdue calls: since they ask the leader first, about 5,000 remain.

A run in between, of a build with most of the changes, held 30,000 calls a second for 90 s without a stop. It was ended before its verification.

### Leaders killed at the peak

A third cluster was offered 30,000 calls a second for 80 s. A topology leader was killed at 35 s, and another site's data leader at 60 s, each for 8 s. The run was verified. **It misses the target that no call fails or
takes over 2 s:** 8 of 11.7 million calls timed out, all after second 76, and the slowest site completed 26,600 a second. That site was already falling behind before the first kill, with a p99 of 3.5 s, so the run
does not show the cost of a failover by itself. The lowest rate of any site was 17,000 a second after the first kill, and 11,000 after the second. The counters of this run were not kept.

## What stands in the way

The rate is within twice its limit. The catch-up takes over fifteen times its limit, and is no faster than the 52 s of the third run, whose 30 machines for each site were different ones.

1. **One slow machine delays its whole site.** In the run of 300 s, one node could not serve its shard for about 40 s. Its queue of new calls grew, clients repeated 2,000 calls a second, and 1,602 calls timed
   out in that period. The site completed 19,000 calls a second, and its clients needed 90 s more to work off their queues. That period gives the slowest 1%. Outside it, the worst site's p99 in the median second was 0.5 to 2.9 s.
   At another site, a node of which 62% was withheld still stopped the merges for 15 s. The balancer recognized both nodes, but with 38 leaders on 40 nodes, a move only gives some follower two shards.
2. **Merges are busy for 90% of the time at 30,000 calls a second.** A merge takes 7 µs for each operation in it, and a site must merge 134,000 a second. So any delay makes the next cut larger, and a merge lasts 0.3 to 1.2 s.
   A visibility of 1 s needs about half of that time for each operation.
3. **A merge still waits for its slowest shard,** and only one merge holds locks at a time. In the catch-up, the last shard needed 3.4 times the median's time. It had the median's work, on a machine of which
   54% was withheld. Drafts take only the file records of the next cut out of that wait. Followers could do a slow leader's steps, or the leadership could move for the length of a catch-up; neither is built.
4. **The topology shard is next.** It needs 5.6 µs for each directory operation, as in 0.4.0, or 20 s for this backlog.
5. **Sending costs more than computing** on these machines, at about four socket writes for each call. Part of that is the test bed's tunnel, which was not measured apart.

Not run at this size: `--shared-paths`, mounts and file data.
