# `status` advised starting nodes although all ran

- **Found by** a model tester.
- **Symptom.** On full disks, "Start the nodes that are down" stood beside "3 of 3".
- **Cause.** A shard without a leader had one advice.
- **Fix.** The advice depends on whether a node is down, a disk is full, or neither.
- **Test.** `advice_for_a_leaderless_shard_depends_on_the_nodes`.
