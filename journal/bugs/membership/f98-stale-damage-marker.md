# A damage marker outlived its repair

**Found by** a model tester, with `stale_damage_marker`: three nodes had their tables rebuilt one after the other, and after a crash of
all three no shard had a leader.

**Cause.** A leader that still has its log from index 0 sends no snapshot. The damaged replica then cleared its table in memory, took
the log and voted, while the marker stayed on the disk until some later checkpoint. The next start discarded the log again.

**Fix.** No replica accepts a log before the clearing of its table is durable.

- Such a rebuild now waits for a checkpoint, as if it had received an empty snapshot.
- A checkpoint fails if it cannot remove the marker. Before, that was a warning.
- A dropped or given-up replica had the same mistake: a crash could combine its diverged table with its new log. Its group is now
  created only after the checkpoint.

**Cost.** One checkpoint before such a replica starts to catch up.

**Tests.** `a_table_that_is_rebuilt_from_the_log_survives_the_next_crash`, `a_replica_whose_loss_was_accepted_discards_its_diverged_history`.
