# `node remove` does not rebuild a replica whose node died during its promotion

Found by a model tester.

- **Symptom.** The target of a move died in the phase `Promoting`, and the operator removed it. The runbook says that the rebuild starts at once. After 90 s that shard still had two live voters, and the drain of the source had not ended. By the code, that lasts for `dead_node_seconds`.
- **Cause.** `advance_move` ended such a move only if its successor `is_lost`, which takes the timeout even for a silent node in the state `Draining`. [The earlier fix](stuck-moves-delay-removal-of-dead-node.md) covers only the phase `Learning`. By the code, two such moves to one node would use up the limit of the site.
- **Fix.** A silent successor in the state `Draining` ends the move too, under the same `can_admit` condition.
- **Cost.** If a live target is drained during its promotion and misses a status request, its predecessor is dropped before it votes. The shard then has two voters until that target is admitted or replaced.
- **Test.** `tests/cases/dead_move_target_delays_its_removal.py`, and `the_promotion_of_a_silent_draining_successor_ends_before_its_timeout`.
