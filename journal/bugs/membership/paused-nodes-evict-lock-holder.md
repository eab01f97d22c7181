# A pause of the nodes evicted a running lock holder

Found by two model testers.

- **Symptom.** After all nodes of a shard had been paused for 16 s, a waiter got a lock that a process on a healthy mount held.
- **Cause.** The leader kept its term, and counted its own pause as the holder's silence. Mapping claims and the leases of open
  files counted time in the same way.
- **Fix.** Each metadata loop records the gaps in a timer of 500 ms, and all three leases exclude them. Restarting the leases instead
  would keep a dead holder for as long as short pauses recur. A renewal of locks also counts on arrival, before its read.
- **Cost.** The locks of a dead client last longer by the length of a pause.
- **Tests.** `client/tests/cluster/paused_nodes.rs`; `paused_nodes_evict_live_lock_holder` and `site_pause_evicts_live_lock_holder`
  in `tests/cases`.
