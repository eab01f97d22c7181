# A write during a failover fences another mount's mapping

Found by a model tester. Open. It is a cost of [a fix](failover-hides-eviction.md).

- **Symptom.** A mount is paused for 3 s during a rolling restart. A mount without a claim writes one byte that has an unsaved store.
  The stores to all other pages are discarded too, and `msync` fails (M12). Before that fix, they were saved.
- **Cause.** In a `Failover` gap, the client cannot tell a `write` from the write-back of another claimant.
- **Suggested fix.** Mark the versions that hold write-backs, and fence only on those.
- **Test.** `tests/cases/failover_write_fences_mapping.py`.
