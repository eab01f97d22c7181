# A drain or rebuild never ended beside a slow or full disk

**Found by** two model testers, with `drain_to_slower_node`, `rebuild_stuck_on_slow_spare` and `drain_beside_full_disk`.

| Cause | Fix |
|---|---|
| A learner had to stay within 100 ms of its leader | Its lag may be 2 s plus three of its log writes |
| An outgoing leader handed over only to the preferred replica, whose disk could be full | It takes any follower whose lag is bounded in that way. So does a leader that stops or has a bad disk |
| A move kept a learner whose disk was full or blocked, and two such moves stopped all others | The balancer cancels it, and selects no node with a failing disk |

**Cost.** A slow node can become a voter. If the faster follower then fails, writes have the latency of the slow disk.

**Tests.** `a_learner_with_a_slow_disk_is_promoted_under_load`, `an_outgoing_leader_hands_over_although_the_preferred_replica_cannot_lead`,
`a_move_leaves_a_learner_whose_disk_is_full_or_failing`.
