# Stuck moves blocked rebuilds

**Problem.** A site made two moves at a time. The move of a shard without a quorum never ends, so two of those kept other shards at two replicas.
Several fixes extended a guess about which moves are stuck, and `stuck_moves_block_rebuild_beside_failing_disk` defeated the last one.

| Option | Result |
|---|---|
| Limit only the shards with three healthy voters | The case passed, but one failing disk lifted the limit on moves that only balance load |
| Classify the move, and not the shard | Chosen |

**Rule.** A *rebuild* replaces a replica on a silent node that is dead or draining, or on a full disk of a shard without space. It neither waits nor counts.
All other moves share the limit.

**Cost.** All shards of a dead node are copied at once: about three in a site with 40 shards and 40 nodes, but all of them in a site of three with one spare.
