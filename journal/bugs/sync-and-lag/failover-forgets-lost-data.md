# Lost data was unreported after a failover, and until the first audit

Found by a model tester.

**Symptom.** After a rolling restart, `status`, `sync` and `incomplete list` missed a file that no site held, until the new leader had audited all files.
They also missed a loss for about 15 s after it. Both were gaps in the fix of F76.

**Cause.** The result of the audit was only in the leader's memory, and counted as current whatever had happened to the nodes since.

**Fix.** The result is a row of the topology shard. Its leader polls the nodes each second. If three have started without data or do not answer, the
result counts as outdated until the next audit has ended. That audit omits versions beyond the complete position, so it is due again when the position passes them.

Rejected on paper: counting the result as outdated after every restart. `sync` would wait for a scan of all files each time.

**Cost.** One query for each node and second. After a failover, `sync` waits for the first poll. Three nodes that fail beside a running leader are noticed up to 2 s later.

**Test.** `sync_fails_from_the_loss_on_while_nodes_restart`; the case `failover_forgets_lost_data`. The repeated audit has no test.
