# A site behind a broken link waited for ever for a barrier

Found by a model tester.

**Symptom.** After a job had outrun the link, `sync` to a site that got its data through a third timed out. A regression of the fix of F63.

**Cause.** The third site had skipped the version of the barrier, and the origin could not be asked.

**Fix.** Barriers travel in the gossip, and every site also fetches for the barriers and awaited positions of those that do not hear the origin. Such a site
abandons a barrier if the fetch fails although another site has passed the version. The first attempt abandoned it at any failure: the relay did not
have the version yet, and the lag reached 201 s in 200 s.

**Cost.** While a link is broken, the other sites fetch one more set of versions for each barrier.

**Test.** `the_lag_to_a_relayed_site_is_bounded_beside_a_writer_that_outruns_the_link`; the case `relayed_site_stalls_on_barrier`.
