# A paused mount delayed writes once for each shard

Found by a model tester.

- **Symptom.** 6 of 24 saves each waited 0.26 s.
- **Cause.** A mount polls each shard every 2 s. So each leader measured its silence from its own first recall.
- **Fix.** If a recall has had no answer for a third of the 250 ms, its leader asks all shards to end that mount's waiting polls. A running mount repeats them at once.
- **Rejected on paper.** Sharing the verdict: a mount that is cut off from one node would miss its refreshes on the others. Polling every 60 ms: idle mounts would load each shard.
- **Cost.** Two calls for each shard, at most once in 2 s for each late mount.
- **Test.** `tests/cases/paused_reader_delays_writes_repeatedly.py`, in which one save now waits.
