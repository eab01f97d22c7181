# A blocked checkpoint stopped a node's shards

**Found by** a model tester, with `blocked_checkpoint_keeps_leadership`: writes timed out once the node's write buffer was full.

**Cause.** A full buffer blocks all proposals, but only slow log writes made a leader hand over.

**Fix.** The time for which the buffer has been full counts like the latency of a log write. After 3 s the leader hands over to a follower whose
recent delays are a quarter of that. Under an overload of all nodes no follower is that much better, so leaders stay.

A model tester then found `blocked_checkpoint_throttles_merges`: since the fix of F129, a site's merges pause while a leader writes a checkpoint,
which also kept the buffer from filling. So the age of a checkpoint beyond 5 s counts too.

**Cost.** Writes to its shards wait for those 3 s, once.

**Tests.** `leaderships_leave_a_node_whose_checkpoint_blocks`, `a_leader_whose_checkpoint_blocks_hands_over_before_its_write_buffer_is_full`.
