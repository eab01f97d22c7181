# Fencing chunk writes by membership

## Problem

A chunk write went to the three nodes of the writer's own map, and nothing compared that map with the site's. "A stale map is
harmless, because a node hands over what it should not hold" is true only until the node's disk is deleted. With paused mounts
and three replaced nodes, 3 to 8 of 16 saved files were lost.

Seed 25268 at `89a422e` has the same cause. A log of every added and freed record showed, for the one chunk of the file:

| Time | Event |
|---|---|
| 2.42 s | A client sends the chunk to nodes 0, 1 and 2, on a lossy network. Only node 2 stores it |
| 2.55 s | A fault wipes a disk. Node 2 never has the chunk again, and nothing frees it |
| 4 to 12 s | Node 3 is added and node 0 is drained |
| 12.43 s | The lost request to node 0 times out and is repeated. Node 0 stores the chunk, which completes the quorum |
| 12.6 s | Node 0 is removed and destroyed |

The first guesses, collection and a read from the wrong nodes, were both wrong. `a_drained_node_does_not_count_toward_a_quorum`
is the directed form.

## Options

| Option | Result |
|---|---|
| A node refuses writes in state draining or removed | Misses a node that has not heard of its state, and a quorum of one removed node and one that stays |
| Writer and node must have equal epochs | Safe, but each change stalls writes until the last node has polled, for a second or more |
| A node refuses an earlier epoch than its own, before and after the disk write | Chosen. A node that is behind still owes its pass for the later epoch, so it may accept. The refusal carries the map |
| Nodes hold a lease from the topology leader | Safety would depend on clocks, and all file data on one shard |
| Wait for all but one node of the old set before any removal | Closes the case of two outdated nodes, but two dead nodes could then never be removed |
| The commit names the epoch, and its shard refuses an earlier one | Chosen for that case. It shares the path of outdated collection epochs, and costs one repeated commit per change |

The same reading found three more faults. Two groups of nodes with different maps could each free their replicas after finding
them on the other group. A restarted chunk server began with the site's first map. And a draining node reported its handover
as complete while one of the new holders was dead.

A write can still count an acknowledgement that is seconds old, from a disk that has been lost since. That equals the loss of the
disk just after the write, and the remaining holder repairs it within 2 s.

## The collection epoch of a client

A request raised the node's collection epoch to any value, after which nothing that the node stored was ever freed. Ignoring the
claim is unsafe: the client's commit would be accepted in an epoch that its chunks are not stamped with, at a node that missed
the announcement. Stamping only the client's own chunks still lets it pin any chunk for ever. A node that is behind a client now
reads the epoch from the site's shards, which happens only after a restart or a partition.
