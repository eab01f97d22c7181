# Removed and emptied founding nodes formed an empty site

**Found by** a model tester, with `removed_founders_form_empty_site`: while the current nodes were down, a new mount saw an empty root, and
lost the file that it saved there.

**Cause.** An empty node has its site's first map, and three empty replicas start a new group.

**Fix.** An empty replica of the topology shard starts a group only when every node of its site in the cluster file has answered a request
for a newer map. Other shards wait for that one, so the first start needs no connection between all pairs of nodes.

That left founders whose cluster files all predate every `node add`: their files and disks equal those of the first start. A marker file or an option
would not help, because an image of the machine restores it. So empty nodes also wait for `pandofs site create`, whose permission they keep only in
memory. The command runs in the authority's directory, and gives it only when every node of that cluster file answers and is empty.

**Cost.** One more command in a deployment. No shard of a new site starts before all its nodes have.

**Test.** `removed_and_emptied_founding_nodes_do_not_found_the_site_again`, and the case `founders_with_first_cluster_file`.
