# A coordinator without peers or WAN failed saves and reads

Found by a model tester.

**How it showed.** With one node cut off from its peers, 9 to 16 of 24 saves gave `EIO`. With one node cut off from the other
site, `sync` timed out and reads failed.

**Cause.** Only a silent coordinator was replaced. One that answered with an error had the last word.

**Fix.** `NoQuorum` passes the request to the next replica. A coordinator whose search fails answers `NoQuorum` if it reaches
neither peer, or if a peer finds the chunk at a site that it cannot reach. It asks the peers during its own search.

Rejected on paper: trying every replica after `Unavailable`. In a real partition that triples the time until `EIO`, for each
level of pages.

**Cost.** Each such request is delayed by the time that the first coordinator needs to fail.

**Tests.** The two `a_node_that_is_cut_off_from_*` tests; the cases `node_cut_from_peers_fails_saves` and
`node_without_wan_blocks_data`.
