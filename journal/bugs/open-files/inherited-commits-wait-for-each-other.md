# After a failover, two commits of one file waited for each other for 10 s

Found by reading, beside [another bug of that moment](../mappings/busy-file-hides-watches-after-failover.md).

- **Symptom.** With three writers of one file, a `write` took 12 s after a node was killed.
- **Cause.** The reply to a commit waits for the refreshes of the other mounts, and a mount's refresh waits for the reply to its own commit. The leader breaks that cycle
  by the order of the commits. A new leader did not know the order of those that its predecessor had applied and not answered.
- **Fix.** It orders them by the times of their versions, before all commits of its own term.
- **What remains.** The report for a further shard of a commit names no version, so those are ordered by arrival. If that order is wrong, a mount whose own commit
  has not returned yet can get a later size only after the later commit has returned.
- **Cost.** None.
- **Test.** `commits_that_a_new_leader_answers_do_not_wait_for_each_other`.
