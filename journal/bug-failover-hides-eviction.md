# A failover hides the eviction of a mapping

Found by a model tester. Open.

- **Symptom.** A mount with an unsaved store is paused for 3 s during a rolling restart. Another maps the file, rewrites it, calls `msync`
  and closes it. The first then overwrites 100 saved bytes, and its `msync` succeeds.
- **Cause.** The new leader grants `Restore` because the claim is free again, and the client sees no gap under 15 s.
- **Suggested fix.** Mark the versions that hold write-backs, and fence unsaved stores that would be rebased across one.
- **Test.** `tests/cases/failover_hides_eviction.py`.
