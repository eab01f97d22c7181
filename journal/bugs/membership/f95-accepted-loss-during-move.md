# `accept-loss` during a replica move discarded the only copy

**Found by** two model testers, with `accept_loss_discards_predecessor` and `accepted_loss_during_move`: after a power loss at a
promotion and `accept-loss` for the leader, acknowledged creates were missing, or the shard had no leader.

**Cause.** Every new epoch gave up the extra node of a move. That is right for a learner. But a predecessor has voted until the
promotion, so it can be the only survivor with a committed entry. It also could not pass that entry on, because it waited for the lost
node itself, and the decision went to voters only.

**Fix.** A predecessor is given up only by a decision that names it. It receives the decision, and accepts it like a voter. Keeping it
is safe: it never votes or applies an entry again, and its entries are copied as uncommitted ones.

**Cost.** None.

**Test.** `a_predecessor_passes_on_its_entries_once_the_loss_of_the_leader_is_accepted`.
