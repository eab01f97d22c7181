# A second history of one site split two others, and nothing reported it

**Found by** a model tester.

**Symptom.** After `site resume` on a restored site, or a second `site create`, two sites that were never restored kept different trees. `status` was
healthy, and `sync` succeeded.

**Cause.** Only the origin compared a receiver's last item with its log. A relay appended the second history to the first, and the last items then matched.

**Fix.** [The design](../../second-histories.md) has three parts: every sender and receiver compares, a stream starts only after the third origins were compared,
and each unverified start publishes a record.

**Remains.** `site resume` can still start a second history, which is reported, and the runbook repairs it. A second `site create` has [its own fix](second-founding-splits-other-sites.md).

**Cost.** A site that is restored from before an idle run is now refused.
A probe carries one position for each site. Not measured.

**Tests.** `resumed_restored_site_splits_other_sites`, `second_history_is_reported_and_repaired`,
`a_site_that_holds_a_second_history_is_refused_and_passes_it_to_no_other`, `a_peer_that_has_heard_a_later_start_refuses_a_resumed_site` and
`a_second_founding_that_reaches_another_peer_is_reported`.
