# Removed and emptied founding nodes formed an empty site

**Found by** a model tester, with `removed_founders_form_empty_site`: while the current nodes were down, a new mount saw an empty root, and
lost the file that it saved there.

**Cause.** An empty node has its site's first map, and three empty replicas start a new group.

**Fix.** An empty replica of the topology shard starts a group only when every node of its site in the cluster file has answered a request
for a newer map. Other shards wait for that one, so the first start needs no connection between all pairs of nodes.

A marker that the administrator gives to the first start would also cover old cluster files. It was not built: it adds a step to each deployment,
and an image of a machine restores it.

**Remains.** Founders whose cluster files all predate every `node add` cannot tell their start from the first one. `founders_with_first_cluster_file`
shows that, and is expected to fail.

**Cost.** No shard of a new site starts before all its nodes have, as the documents already said.

**Test.** `removed_and_emptied_founding_nodes_do_not_found_the_site_again`.
