# A crash during a rebuild stops the rebuild of unrelated shards

**Found by** a model tester, from reading the code.

**Symptom.** While a dead node is rebuilt, another node crashes and restarts at once. The shards that have both wait for the dead node or for `accept-loss`,
as documented. But the dead node's other shards, which have a leader, are not rebuilt either. They stay on two replicas, by the code until an operator acts.

**Cause.** The two running moves belong to waiting shards, so they never end, and nothing cancels them. The restarted node answers and has space, so
`may_lack_quorum` does not count it, and those moves use up the limit of the shards that have a quorum.

**Suggested fix.** In `may_lack_quorum`, also count a node whose replica of the shard has `awaited_nodes`.

**Test.** The case `restart_and_dead_node_block_rebuild`.
