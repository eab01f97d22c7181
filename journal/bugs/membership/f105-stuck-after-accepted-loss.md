# A shard stayed without a leader or a third replica after `accept-loss`

**Found by** three model testers. In each case the command reported success.

| Case | Cause | Fix |
|---|---|---|
| `accept_loss_during_move` | A successor also waited for a voter, which answers it only after the decision. So it ignored the decision | The command repeats the decision every 1.5 s, until no further replica accepts it |
| `second_accepted_loss` | An empty disk derived the new epoch from its own term, 0. The returning node already had that epoch, and kept its diverged log | The epoch exceeds the terms of all messages that the replica has received |
| `damaged_replica_refuses_accepted_loss` | A replica that was catching up refused every decision | It accepts once the remaining peer campaigns, which only an intact replica does, and lowers its target to that peer's log |

The last fix also covers an emptied replica whose source dies while the other peer is behind. That shard used to await no node at all.

Once the random faults of the consensus tests included `accept-loss`, 2 of 1,800 seeds found one more deadlock. A learner had restarted just before its
promotion, so it needed both peers. One of those had discarded its log or had an old disk, and needed the learner. The predecessor's answer now
replaces that peer's. A peer that campaigns also no longer counts as awaited, which would have made that learner refuse a further decision.

Remembering a refused decision in the replica was rejected: it could take effect long after the operator was told that it had none.

**Cost.** The command takes 1.5 s longer for each round.

**Tests.** `an_empty_disk_starts_a_new_epoch_for_a_second_accepted_loss`, `a_damaged_replica_continues_once_the_loss_of_the_third_is_accepted`,
`an_empty_disk_continues_once_the_loss_of_the_only_holder_of_its_target_is_accepted`.
