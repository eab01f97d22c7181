# A crash during a rebuild stops the rebuild of unrelated shards

**Found by** a model tester, from reading the code.

**Symptom.** While a dead node is rebuilt, another node crashes and restarts at once. The shards that have both wait for the dead node or for `accept-loss`,
as documented. But the dead node's other shards, which have a leader, are not rebuilt either. They stay on two replicas, by the code until an operator acts.

**Cause.** The two running moves belong to waiting shards, so they never end, and nothing cancels them. The restarted node answers and has space, so
`may_lack_quorum` does not count it, and those moves use up the limit of the shards that have a quorum.

**Fix.** `may_lack_quorum` also counts a voter whose replica of the shard has `awaited_nodes`, so those moves count toward the second limit.

**Cost.** When the waiting shards resume, their moves run beside the two that have started since. A successor also has `awaited_nodes` for a moment,
so the next move of a rebuild can start just before the last one ends.

**Test.** The case `restart_and_dead_node_block_rebuild`, and `the_move_of_a_shard_whose_voter_awaits_a_dead_node_does_not_block_a_rebuild`.
