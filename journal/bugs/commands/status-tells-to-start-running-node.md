# After the restore of two replicas, `status` told to start nodes that ran

**Found by** a model tester: 3 of 19 random restores left a shard without a leader, and `status` named a running node for `accept-loss`, which refuses one.

**Cause.** The wait is right. The two restored replicas can have committed entries that the third lacks, so only an administrator may give those up. Each of the
two waits for the other, and `status` assumed that an awaited node is down.

**Fix.** `status` reports awaited nodes that are catching up as a problem of their own, and names the steps: stop one of the two, and accept its loss.

**Test.** The case `two_restored_disks_need_decision` fails without the fix. `two_restored_replicas_continue_once_the_loss_of_one_is_accepted` restores two replicas
in random orders, also after a move. In 300 seeds the shard either had a leader, or exactly those two waited for each other and the steps lost nothing.
