# Added nodes did not end `ENOSPC`, and drains of full nodes timed out

**Found by** a model tester, with `added_nodes_leave_site_full`.

**Cause.** A move waited until another replica than the outgoing one led. A replica with a full disk takes no leadership, so with two of those, a move of the
third never ended. Two such moves stopped all others. The balancer also moved replicas only by their number, so a shard could stay on two full disks.

**Fix.** If no other replica can lead, the learner replaces the leader. A shard with two full disks leaves one of them, before any move but those off dead nodes.
A model tester then showed that such moves never end on disks without any space, and held up drains and rebuilds (`full_disks_block_other_moves`,
`full_disks_block_rebuild`). So the shards without space have a limit of their own. A shard with one full disk and a dead node did the same
(`full_disk_and_dead_node_block_rebuild`), so a silent node counts like a full one for that limit.

**Open.** Two moves without a quorum use up that limit, so a shard with a failing disk and a dead node is not rebuilt. A model tester showed it with
`stuck_moves_block_rebuild_beside_failing_disk`, where two of four such shards remained.

**Cost.** One election for such a move. Up to four shards move at one time, not two.

**Test.** The cases, `the_move_of_a_shard_with_a_full_and_a_dead_node_leaves_room_for_a_rebuild`, `the_move_of_a_shard_without_space_leaves_room_for_a_rebuild`, `a_leader_is_replaced_only_if_no_other_replica_can_lead` and `a_shard_with_two_full_disks_leaves_one_although_the_loads_are_even`.

The two `full_disks_block_*` cases always run their check, and any failure counts. A success is reported as a skip unless the same two moves
had lasted for 3 s. Both cases failed in a build with one shared limit.
