# Membership within a site

## Problem

Replicas were a fixed function of a fixed node list. Nodes must now come and go under load, and the admission of empty and
old disks must stay correct. That rule needs to know a replica's two peers, which an empty disk cannot learn from its own log.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Where a group's members are decided | In the site map, an entry of the topology shard. A group has three fixed ranks, and a new holder of a rank is admitted like an empty disk | Raft's configuration entries: the members would be stored twice, in the log and for routing, and an empty disk would need a second protocol to find out whom to ask |
| Fencing | Each message carries the placement's generation, and a node answers an admission query only once that generation is durable | Telling the old node to stop: it may be dead, and return later |
| Copying | As a learner, while the old replica still votes | Admitting an empty node: the shard would have two copies for the whole transfer |
| A peer dies during the promotion | The old holder's answer and log suffix replace the answers of both peers | Both peers only: one failure during a planned move would stop the shard for good |
| Learning the map | Each process polls one node per site and second, and follows redirects and the versions in Raft packets | Asking the topology leader: finding it needs the map |
| Added nodes in the cluster file | A separate, append-only table | Extending the layout: its hash is part of the handshake, so every process would need a restart |
| A new node's first state | Dead, until it answers | Active: two nodes that are registered but not started would fail chunk writes |
| Full disk | Repeat the same log write until it succeeds, and refuse calls earlier, at a reserve | Stopping: a restart needs space too |

The old holder's answer is stale once its successor has acknowledged anything. If the successor then lost its disk and asked
again, a committed entry could be lost. So the map names the one process, by its session, that may use the answer.

Two of 100,000 seeds left a shard without a leader, with its data intact, when a latent log corruption cost a node its disk while a
successor was not yet admitted. In one, a power cut had restarted the successor, which could then no longer use the answer. A learner
now stores its session, and keeps it until it is admitted or its disk is found to be old. That trusts the disk exactly as far as a voter's.
In the other, the successor was declared dead and the old holder dropped before the disk was lost. The
returning successor and the wiped node each waited for the other's answer. Excluding the corruption from such runs was tried, and reverted
because it made the simulator less strict.

| Remedy | Result |
|---|---|
| Keep the old holder until some successor is admitted | A placement has one extra node, so a successor that never returns could not be replaced |
| Give the rank back to the old holder | It needs admission itself, so the same deadlock has a shorter window; and it may be dead too |
| Let any former learner use one answer once the move has ended | A wiped node with a stale map can become a learner again, and has then forgotten its acknowledgements |
| Each peer stores the successor's session once it has all entries of earlier generations. Its answer alone then admits that process, and the balancer waits for both before it drops the old holder | Chosen. 114 of 1,500 seeds admit a successor this way |

Wipes at sites of more than three nodes found a second deadlock in one of about 5,000 seeds. A successor had its target from its two
peers, and the one with that entry was wiped. The old holder had it too, but was no longer asked, and could send only entries in memory.
A successor without a leader now keeps asking, takes the lowest sufficient answer, and gets entries from the old holder's disk.

A replica that is catching up now votes for a candidate that has reached its target, if both answers came from replicas that
had lost nothing. Before, losing a second disk while the first replica caught up left a group without a leader.

## Testing

The consensus simulation moves replicas at random between its faults, also to learners that have not caught up and away from
the leader. `PANDOFS_SEEDS=1000..2400 cargo test -p pandofs-consensus replicas_apply` passes, with 7,175 moves. On whole
simulated clusters, 147 seeds replaced a node while nodes lost power, and no call failed.

Seed 165 found a livelock. The snapshot transfer to a learner outlived its promotion, because transfers were numbered per
rank, and its number matched one of the new rank. The two transfers then restarted each other forever.

## Not done

- A replica does not vote between its promotion and its admission, normally a few round trips.
- The balancer counts replicas and leaders, and ignores their size and load.
- A drain cannot be cancelled, and the certificate of a removed node stays valid.
- A process keeps only its own site's map on disk. One that knows no running node of a site reads its cluster file again and
  asks other sites. In a cluster of one site, that file must be current.
- If the three founding holders of a shard all start with empty disks, and reach each other before any node with a newer map,
  they form an empty group until they learn that map.
- The balancer's timers restart with each topology leader, which delays a rebuild.
