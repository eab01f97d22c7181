# The simulator reported no leader at a site that awaited its import

**Found by** the simulator, with seed 3964 at `eb74367`: a topology shard answered no leadership query for 12 s.

**Cause.** The check was wrong. The shard had a leader, but belonged to an added site, whose leaders refuse that query until the import. So the check
also required the import to end within 12 s. In this seed the import waited for a peer, whose stream stood still for 10 s after the lossy WAN had dropped a
batch. With a batch timeout of 9 s, the stream resumed 1 s earlier and the seed passed. That delay is within the 30 s for convergence, and is unchanged.

**Fix.** At such a site, the check asks for the state of the import, which a leader answers after it has confirmed its leadership. The time limits are the same.

**Cost.** None in the product. The faults of the check now also hit imports in progress.

**Test.** `the_leaders_of_an_unimported_site_are_found`, and `an_unimported_site_without_a_quorum_has_no_leaders`, which shows that the check can fail.
