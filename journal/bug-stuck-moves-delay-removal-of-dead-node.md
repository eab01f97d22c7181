# `node remove` does not start the rebuild of a node that died during two moves

**Found by** a model tester, from reading the code.

**Symptom.** A node dies while two of its shards move another replica, as in a drain. The operator removes it. The runbook says that the rebuild starts
at once, but no replica of the site moves. By the code, that lasts for `dead_node_seconds`.

**Cause.** A move in the phase `Learning` needs both other voters, and is cancelled only if one of them `is_lost`, which takes the timeout even for a silent node
in the state `Draining`. One silent node is too few for `may_lack_quorum`, so the two moves use up the limit.

**Suggested fix.** In `advance_move`, also cancel a move in the phase `Learning` if another voter of its shard is silent and not `Active`.

**Test.** The case `stuck_moves_delay_removal_of_dead_node`.
