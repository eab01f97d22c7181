# A rejecting firewall or a suspended peer hid an old disk

**Found by** a model tester, with `rejecting_firewall_hides_old_disk` and `suspended_peer_hides_old_disk`: a node that was restored from a
copy and a stale peer elected a leader, and a saved write was gone. The documented limit that a copy restored within a second is not
detected (K2) had the same cause, and a simulated test reproduced it.

**Cause.** A running replica vouched for a restarted one if it had missed no more than 0.8 s (`restart-verification.md`). It counted a
refused connection as proof that a peer had no process, and measured the gap with a clock that a suspend stops.

**Fix.** The rule no longer uses time or refusals. A witness needs an answer of the third replica to a request that it sent after the
restart, or the final entry of a peer that has announced its stop. Counting the wall clock too, as first proposed, would have left paused
virtual machines and the 0.8 s.

A survivor that hears neither peer cannot tell a crash beside a dead node from two peers that commit behind a firewall. So that
case must wait. After SIGTERM it need not: the node stops acknowledging, and reports its last entry. No later process of it can be verified
without the survivor noticing. It names a witness for its own return only if it hears just one peer, because two could each verify a copy.

A witness now also passes on the third replica's term, and its entries that are not yet durable. The old process can have voted for
the one, and acknowledged the others.

**Cost.** Availability: if two replicas have crashed, at any distance in time, the shard needs both back, or `accept-loss`. So
it does if one crashes while another is stopped for maintenance: the crashed one must return. Before, either one was enough if the survivor saw refusals. Rolling restarts do not wait. SIGTERM waits for the log writes in progress. Messages changed.

**Tests.** The cases, `a_copy_of_a_running_node_that_is_restored_at_once_waits_for_the_third_replica`,
`an_announced_stop_is_no_evidence_once_a_later_process_has_committed`. The tests that restarted a crashed replica beside another
crashed one demanded the unsafe outcome. One of their two nodes now stops cleanly, and their time limits are unchanged.
