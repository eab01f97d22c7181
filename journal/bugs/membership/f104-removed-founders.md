# Removed and emptied founding nodes formed an empty site

**Found by** a model tester, with `removed_founders_form_empty_site`: while the current nodes were down, a new mount saw an empty root, and
lost the file that it saved there.

**Cause.** An empty node has its site's first map, and three empty replicas start a new group.

**Fix.** An empty replica of the topology shard starts a group only when every node of its site in the cluster file has answered a request
for a newer map. Other shards wait for that one, so the first start needs no connection between all pairs of nodes.

The cluster file can be as old as the map, so the replica also asks the topology replicas of each other site for the map, and waits up to 2 s for them.

Founders whose cluster files all predate every `node add`, and that reach no other site, have the files, disks and answers of their first start,
so they must act as they did then. But a client's cluster file lists the nodes that have replaced them, which are at least three. So a client sends no call
until it has a map that lacks at most two nodes of its file, and no process adopts a map with fewer nodes than it knows. `node add` appends no node
while an earlier one is unregistered, so that failed commands cannot lock clients out. A model tester then showed that a site could not be mounted after
a restore from before three additions (`restored_site_cannot_be_mounted`), or if it was founded with added nodes (`initial_added_nodes_block_mount`). So a client also
continues if two topology replicas have started with a file that lists those nodes, with which they would have waited for them.

At first one such replica was enough, although the two others can found the site (`two_founders_with_first_cluster_file`). Worse, a node joined
as soon as any replica was a voter, even of an empty log, so one old file defeated two current ones (`one_founder_with_first_cluster_file`). It now joins only a log with entries.

Each node also records in `started` the added nodes that it has known, and founds nothing with a file that lacks one (`founders_remember_added_nodes`).

**Remains.** Two founders can have lost those records too, or have been down since before the first addition. Then a client whose file lists fewer than three added nodes gets the answers of a new cluster. So does any client, once the founders have
formed their site and then got a newer file.
`founders_and_mount_with_first_cluster_file` shows that, and is expected to fail. Only outside information helps:

- A command `site create`, whose permission the nodes kept in memory, was built and passed the case. It was removed again, because every deployment that
  follows the released documents would no longer start.
- The records in `started` help only while a machine keeps them. An image of it from before the first start has none.

**Cost.** No shard of a new site starts before all its nodes have, as the documents already said, and up to 2 s later. Two topology replicas, not one, must reach them all. The first call of a client
waits for a map if its site has three added nodes. A file in which an earlier release has left three unregistered nodes needs their `node add` again.

**Test.** `removed_and_emptied_founding_nodes_do_not_found_the_site_again`, and the cases `founders_ask_other_sites`,
`founders_with_first_cluster_file` and `failed_node_additions_keep_site_mountable`.
