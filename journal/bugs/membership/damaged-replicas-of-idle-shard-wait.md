# Two damaged replicas of an idle shard were never restored

**Found by** `one_intact_replica_restores_two_that_are_damaged_together`, after another fix had changed its schedule.

**Symptom.** The shard had no leader, although its third replica was intact and current.

**Cause.** A replica without its table votes only if it knows its last entry. The log of an idle shard can be trimmed completely, and only the table then had it.

**Fix.** The first write of each log segment repeats the term and index of each shard's last entry.

**Cost.** A few bytes for each shard and segment. A replica that has appended nothing since a snapshot still does not know its last entry, and waits.

**Test.** `two_damaged_replicas_of_an_idle_shard_are_restored_after_its_entries_were_trimmed`.
