# Two broken routes stopped replication or saves

**Found by** a model tester, from reading the code.

**Symptom.** Two sites exchanged nothing if the leader of one shard at each lacked a route to the other site. A mount that reached only one node of three
could change names, but saved no file data.

**Cause.** A call could pass only one forwarder, and the calls of the data plane none.

**Fix.** A call between sites can pass a forwarder at each end. A client whose chunk call has had no answer for 1 s pings the node through up to three others,
and uses the one that answers until the node itself does. The node serves such calls with the rights of a client.

**Cost.** The search for a silent node of another site sends up to six more pings. The first save after the cut waits for the search, and forwarded data
crosses the site's network twice.

**Test.** `sites_replicate_while_the_leaders_at_both_lack_a_wan_route` and `a_client_that_reaches_only_one_node_saves_and_reads_chunks`.
