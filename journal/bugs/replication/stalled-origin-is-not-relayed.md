# A shard without a quorum at one site stopped replication between two others

**Found by** a model tester, with `lost_quorum_stops_other_sites`.

**Cause.** The writes of the second site depended on some of the first, which the third lacked. A relay was requested only for a silent
topology leader.

**Fix.** A site also asks for a relay if its position in an origin's streams has stayed for 5 s below what another site has merged. After each
further 5 s it asks one more site, so a relay that fails is replaced too. Merely being behind does not count, or a slow link would always be relayed.

**Cost.** Nothing shows that the origin has resumed, so a relay ends after 10 s. A longer backlog thus has pauses of 5 s, and a receiver that
stalls by itself gets duplicates for 10 s.

**Test.** `a_site_relays_an_origin_that_has_lost_the_quorum_of_one_shard`.
