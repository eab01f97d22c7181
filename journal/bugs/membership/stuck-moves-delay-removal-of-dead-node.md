# `node remove` does not start the rebuild of a node that died during two moves

**Found by** a model tester, from reading the code.

**Symptom.** A node dies while two of its shards move another replica, as in a drain. The operator removes it. The runbook says that the rebuild starts
at once, but no replica of the site moves. By the code, that lasts for `dead_node_seconds`.

**Cause.** A move in the phase `Learning` needs both other voters, and is cancelled only if one of them `is_lost`, which takes the timeout even for a silent node
in the state `Draining`. One silent node is too few for `may_lack_quorum`, so the two moves use up the limit.

**Fix.** `advance_move` cancels a move in the phase `Learning` if another voter of its shard is silent and `Draining`, and the other two replicas vote, so that
its rebuild can start. The rebuild of a dead replica is thus never cancelled for this reason. Counting the moves toward the second limit would have left
their own shards on two replicas until the timeout.

**Cost.** If two nodes of a shard are drained at one time, and one misses a status request, the move off the other starts again.

**Test.** The case `stuck_moves_delay_removal_of_dead_node`, and `a_move_is_cancelled_for_the_rebuild_of_a_silent_draining_voter`.
