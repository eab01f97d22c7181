# A restart during the rebuild of two tables left shards without a leader

**Found by** a model tester. Two nodes failed reads of their tables for a while, and the third was intact. All were killed while the two received snapshots. No leader was elected afterwards, until `node accept-loss`.

**Cause.** A replica with a damaged table votes for a candidate that has its last entry. The snapshot discarded its log, and with it the only durable copy of that target. After the restart, neither of the two voted.

**Fix.** Until the replica has reached its target, each change of its log is followed by a `LastEntry` record with the target, in the same atomic batch. A stored voter whose last entry is
after its log and its table resumes the rebuild. The format of the records is unchanged.

**Rejected.** Storing the replica as a plain voter with an empty log. If the third disk were then lost, the two would elect a leader without committed entries.

**Cost.** One small record for each append during a rebuild.

**Tests.** `restart_during_rebuild_loses_leader`, and in the simulation `two_damaged_replicas_are_restored_after_a_restart_during_their_rebuild` and
`two_replicas_that_are_being_rebuilt_do_not_continue_without_the_entries_of_the_third`. The first of those two fails without the fix. The case depends on timing, and passed five of five runs without it on a loaded machine.
