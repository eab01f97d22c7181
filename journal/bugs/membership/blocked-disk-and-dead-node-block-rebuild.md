# A blocked disk keeps a dead node's other shards from being rebuilt

**Found by** a model tester, from reading the code.

**Symptom.** The disk of one node blocks, and another node dies. None of the dead node's replicas is rebuilt, not even those of the shards that have no
replica on the blocked disk. They stay on two replicas, by the code without a time limit.

**Cause.** A node with a blocked disk still answers `status`, as a voter. So the balancer starts moves of shards that have both nodes. Those have no quorum,
and never end. `may_lack_quorum` counts only full and silent nodes, so two such moves use up the limit of the shards that have a quorum.

**Fix.** `may_lack_quorum` uses `has_bad_disk` in place of `is_disk_full`, so those moves count toward the second limit.

**Cost.** A disk that reports errors can still work. Beside one, up to four shards move at one time, not two, and its shards share the second limit with
those that have no quorum.

**Test.** The case `blocked_disk_and_dead_node_block_rebuild`, and `the_move_of_a_shard_with_a_failing_disk_and_a_dead_node_does_not_block_a_rebuild`.
