# Replicas moved back and forth between nearly full disks

**Found by** a model tester, from reading the code.

**Symptom.** With two of four disks just below their reserve, the balancer started 50 moves in 30 s, without end.

**Cause.** A move for space lifted one disk above its reserve. That node now had the least load, got a replica back, and was full again.

**Fix.** For an hour after its disk was full, a node receives no replica for an even load. It is also the last choice for a rebuild, a drain or a move for space.
A margin of free space was rejected, because the balancer does not know the size of a shard.

**Cost.** After space is freed, the loads stay uneven for up to an hour. Only the topology leader remembers, so one such attempt can still follow each hour or failover.

**Test.** The case `replicas_oscillate_between_full_disks`, and `a_recently_full_node_receives_a_rebuilt_replica_but_none_for_an_even_load`.
