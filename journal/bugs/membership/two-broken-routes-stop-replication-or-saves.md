# Two broken routes stopped replication or saves

**Found by** a model tester, from reading the code.

**Symptom.** Two sites exchanged nothing if the leader of one shard at each lacked a route to the other site. A mount that reached only one node of three
could change names, but saved no file data.

**Cause.** A call could pass only one forwarder, and the calls of the data plane none.

**Fix.** A call between sites can pass a forwarder at each end. A client whose chunk call has had no answer for 1 s pings the node through up to three others,
and uses the one that answers until the node itself does. The node serves such calls with the rights of a client.

A tester then found that a mount of a larger site tried only the replicas of the shard, or the nodes that it had used for chunks. If none of those answers, it now
tries every node of its site (`a_new_client_that_reaches_one_node_of_nine_uses_all_shards_and_chunks`).

**Cost.** The search for a silent node of another site sends up to six more pings. The first save after the cut waits for the search, and forwarded data
crosses the site's network twice.

**Test.** `sites_replicate_while_the_leaders_at_both_lack_a_wan_route` and `a_client_that_reaches_only_one_node_saves_and_reads_chunks`.
