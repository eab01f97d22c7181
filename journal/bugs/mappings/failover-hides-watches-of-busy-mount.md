# After a failover, the mappings of a mount with many open files showed old bytes

Found by a model tester.

- **Symptom.** With 45,000 open files on one shard, mappings were stale for 0.2 s after another mount's `fsync`.
- **Cause.** A mount reports 1,024 watches in a poll, and the new leader waited for a fixed 250 ms.
- **Fix.** Each full poll in that time restarts the 250 ms, for up to 10 s.
- **Cost.** Such a failover takes longer, by the time of those polls.
- **Test.** `a_new_leader_waits_while_a_holder_keeps_reporting_watches`, `tests/cases/failover_hides_watches_of_busy_mount.py`.
