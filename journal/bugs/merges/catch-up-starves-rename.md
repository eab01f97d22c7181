# A rename waited for a whole catch-up

Found by a model tester.

- **Symptom.** While a backlog kept changing two files, a local rename of one over the other took 7.8 s of a catch-up of 11 s. It also blocked
  the other moves of its mount.
- **Cause.** A call waits for a merge only while it holds no lock, and then for one lock. It got that one when the merge ended, and needed round
  trips for the second. The next merge was already planned, and took all its locks at once. Nothing counted the restarts.
- **Fix.** A shard names the merge that restarts a call. After a second one, the call takes a shared lock on the topology shard, and the next
  merge waits for the holders of that lock until they have their other locks, or for 250 ms. So a call waits for two merges, and for a third only if that
  starts while the request for priority is under way. A merge of over 1.4 s gives priority by itself, and each repetition of the request extends the timeout of its transaction.
- **Cost.** A call that only one merge restarts sends no further message, and delays no merge. Calls get no priority during an upgrade from 0.4.0.
- **Test.** `crates/store/tests/ledger/fairness.rs`, with merges of 0.1 s and of 4 s. `tests/cases/catch_up_starves_rename.py` passed three times on an idle
  32-core machine, where the slowest rename took 0.7, 0.6 and 0.6 s. 0.4.0 also passed on 16 idle cores, with 0.3, 1.6 and 2.6 s, so the case shows the bug only on a slower machine.
  On a busy one, with 1 million calls in place of 2.5, the slowest rename took 1.0 s, against 3.1 s without the fix, in one run each.

Two other designs were rejected without a trial. Queuing for all known locks at once still costs a merge for each lock that depends on an earlier
read, and deadlocks with a merge that has reached only some of the shards. Priority after the first restart would delay nearly every merge of a busy site.
