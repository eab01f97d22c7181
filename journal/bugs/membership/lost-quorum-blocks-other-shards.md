# One shard without a quorum failed listings on the healthy shards

**Found by** a model tester. After two of five nodes crashed during hard links between shards, `ls` of unrelated directories gave `EIO`.

**Cause.** The links stayed prepared on the healthy shards, and a snapshot waited for every prepared transaction of its shard.

**Fix.** After 50 ms, a snapshot stops waiting for the prepared transactions that write nothing in its range. Other reads give up on a
prepared transaction after 15 s, so that retries do not accumulate.

**Cost.** None known. Path queries and `conflicts list` still wait for every prepared transaction of the shards that they read.

**Tests.** `lost_quorum_blocks_other_shards` and `listing_does_not_wait_for_an_unrelated_transaction_without_a_quorum`.
