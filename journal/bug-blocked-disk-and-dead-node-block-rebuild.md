# A blocked disk keeps a dead node's other shards from being rebuilt

**Found by** a model tester, from reading the code.

**Symptom.** The disk of one node blocks, and another node dies. None of the dead node's replicas is rebuilt, not even those of the shards that have no
replica on the blocked disk. They stay on two replicas, by the code without a time limit.

**Cause.** A node with a blocked disk still answers `status`, as a voter. So the balancer starts moves of shards that have both nodes. Those have no quorum,
and never end. `may_lack_quorum` counts only full and silent nodes, so two such moves use up the limit of the shards that have a quorum.

**Suggested fix.** Use `has_bad_disk` in `may_lack_quorum`, in place of `is_disk_full`.

**Test.** The case `blocked_disk_and_dead_node_block_rebuild`.
