# A shard that lost only its last commits was not detected

**Found by** model testers, from reading the code.

**Symptom.** One shard was restored, and lost its part of a rename across shards. Its site stayed accepted with a file that had two names and a
link count of 1, and the other site had another tree.

**Cause.** The check of `bugs/membership/k6-shard-rolled-back-alone.md` compares each shard's greatest commit timestamp with what the polls have spread. That missed
four histories:

| History | Fix |
|---|---|
| No poll has spread the commit: it is under 0.3 s old, or any shard has had no leader since | A decision names its shards. Before a new leader moves its watermark, every shard compares its decisions with it (`shard/audit.rs`) |
| The copy has the `Prepare`, but not the `Resolve`. The others have trimmed the decision, so the recovery aborts it | An intent that another shard has trimmed proves a rollback |
| The restored shard commits again and changes its leader before its first poll | Each term first stores the range of timestamps that it skips |
| The lost `Prepare` followed a commit with a greater timestamp, and nothing followed it | An empty commit precedes the `Resolve` of such a transaction |

A tester then showed that a lost transaction of one shard breaks the causal order, if a later one on another shard remains. So a shard whose operation no poll
has spread within 0.8 to 1.6 s commits an empty transaction with another shard, which the audit finds (`restored_shard_ships_effect_without_cause`).

`bugs/membership/change-outlasts-its-restored-cause.md` covers the newer transactions of one shard.

**Rejected.** Storing the timestamp of each transaction for all its shards: the next transaction overwrites it. Refusing calls until the check has
ended: each failover would then depend on all shards. A checksum of the transactions of each pair of shards: replicas that replay an older release's log
from different checkpoints would disagree.

**Cost.** After a failover, a shard's streams wait for two more polls, which start at once, and for a leader of every shard. Each shard scans its
decisions then. One more log entry for each term, a byte or two for each shard of a decision, and at most one empty entry for each transaction of
several shards. Throughput was not measured.

**Test.** The case `restored_shard_loses_last_commit`, and `store/tests/ledger/partial_commits.rs`, which failed with each of the four fixes left out.

The changed schedule made `sustained_overload_costs_latency_instead_of_lag` fail. It required over 180 admitted calls a second while a site works off the
backlog of the warm-up, and gave 174 to 190 on 8 seeds with the fix, and 174 to 189 on 11 seeds without it. It now requires 90% of the merge capacity, and measures 98%.
`sustained_overload_admits_calls_near_the_merge_capacity` requires over 200 admitted calls a second, both in the first 20 s and in the next 15 s.
