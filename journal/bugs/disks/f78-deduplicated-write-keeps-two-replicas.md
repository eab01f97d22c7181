# A deduplicated write stayed on two replicas

Found by a model tester.

**How it showed.** Deleted bytes were written again while one node was paused. The site then held 554 of 600 MiB.

**Cause.** Such a write only stamps the existing records. The node that missed the stamp freed its replica, and repair
covered only new records.

**Fix.** Restamped records are probed like new ones, and the probe stamps the other replicas.

**Cost.** One more batched probe for each restamped chunk and peer.

**Tests.** `a_node_that_misses_a_duplicate_of_garbage_keeps_or_regains_its_replica`; the case
`deduplicated_write_keeps_two_replicas`.
