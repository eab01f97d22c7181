# Moving leaderships off a slow node

## Problem

A node that ran for 20 ms of each 200 ms, or lost 5% of its packets, raised its site's p99 from 16 to 210 ms, and counted as healthy. The balancer's
utilization misses both: such a node looks idle. At full size, each step of a merge waits for the slowest shard leader. In one run a machine with 54% of stolen time made its site's merges
take 388 ms, against 101 to 126 ms at the other four.

The hard part is not to move a leader that is slow *because it leads*. That delay would follow it from node to node.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What measures the latency? | Timestamps in the Raft packets, about 10 bytes each. | Pings from the topology leader: 400 more messages a second on the site's serial loop, and it cannot judge itself. Gaps between packets: they depend on the load. |
| Which statistic? | The worst packet of each second. | A percentile of packets. Clients wait during a stall, so few packets see it. |
| How is own work told apart? | Twice the most thread time between two ticks is subtracted, at either end. Seconds with a packet of over 64 KiB are not judged. | Busy time, which includes the stall. |
| Who decides? | The balancer, through the preferred leaders of the map. `status` runs the same function on the same reports. | The slow node, which sees only its own links, and whose handovers the map would undo. |


## Wrong guesses

- **Loss is visible within 10 s.** At 5%, TCP repaired most losses in 10 to 60 ms, and only about one second in six had a timeout on a link. It delayed 3 of 1,436 calls of a busy client, and 7 of 368 of a paced one, by over 100 ms.
  So three separate late seconds in 40 s count too. The kernel's count of repeated segments would be faster, but `TCP_INFO` needs unsafe code.
- **A peer with one prompt link is a good witness.** When all nodes were throttled, some pairs ran in phase, and the others counted as slow. Now the links between all other nodes must be prompt on average.
- **Stolen time identifies a slow machine, whatever it leads.** The first version moved leaderships off a node whose share of stolen time in `/proc/stat`, against its demand, left it less than 55% of the median's speed.
  It was landed with only unit tests. At full size, 5 to 10 nodes of each site had 47 to 75% by that measure, or 10 to 40% of the wall time. The share rises with a node's load, so the verdict followed the leaderships.
  One site made 130 moves in 7 minutes, each of which aborted a merge and cost 2 to 3 s, and 12 nodes led two shards while 12 led none. `fsck` failed eight times in a row. The rule is removed.
- **Thread time explains all delay that leading causes.** With 12 overloaded nodes on 4 cores, a leader also waits for a processor. Three nodes of one site became slow in turn within 41 s. Now no node is judged
  while the others are over half busy, a site has few slow nodes at a time, and its backoff doubles with each verdict. The same run then had no verdict.

## Results

With a debug build on 4 cores of a busy machine:

| Case | Before | After, three runs |
|---|---|---|
| `starved_node_keeps_leadership`: p90 of a create, 10 s after the start of the fault | 187 ms (release build) | 15, 12 and 8 ms |
| `lossy_node_keeps_leadership`: time until `status` names the node | Never | 25, 33 and 20 s |

## What remains

- A site whose nodes are over half busy judges no node, and the balancer forgets its verdicts when the topology leader changes.
- During a catch-up most links carry large packets, so no node is judged.
- A machine with much stolen time still slows each merge of its site.
- File data still goes to a slow node. Reads are repeated elsewhere after 300 ms, and a write needs two of three.
- A link that flaps faster than the 3 s after which a site asks for a relay is not relayed.
