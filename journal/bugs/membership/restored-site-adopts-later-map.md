# A restored site took its later map from a peer, and dropped its replicas (partly open)

**Found by** a model tester, from reading the code.

**Symptom.** A site of six nodes was restored from a backup that preceded one `node add`. Its nodes started 4 s apart. Shards then had no leader,
and nodes deleted replicas that they had just got back.

**Cause.** A node that reaches no topology replica asks another site for its own site's map. That site still had the map from before the restore, whose
version is higher. The node adopted it, and passed it on.

**Fix.** From another site's copy, a node only learns which added nodes exist. It asks those, and adopts only what a node of its own site answers. An empty
topology replica still adopts such a copy before it founds a site.

**Cost.** A node whose peers were all replaced needs a further step of its search.

**Remains.** The other sites keep the later map, because nothing orders two histories of maps. If that has none of a shard's restored nodes, replication
stops until their nodes restart (`peers_keep_later_map_of_restored_site`, expected to fail). A rolling restart resumed it, and nothing was lost. Accepting an older map
when no known node answers was rejected: the same rule would accept the map of removed founders.

A model fixer then built a stricter rule. A node of another site went back to an older map if all three topology replicas of that served it, and no member served a newer one.
It kept serving the later map, which stops emptied founders. In six runs of the case, `sync` always succeeded, but in one the restored site's new mount then gave `EIO`. The
likely cause, which was not confirmed, is that a mount still adopts the later map from another site. The rule also cannot apply after `node remove`, because removed nodes are
not asked. The restart would still be needed, so the change was not kept.

A model tester showed that an added node which keeps its disk passes the later map on too (`restored_site_adopts_map_of_added_node`). No fix was
built: the restored nodes then have the disks and answers of nodes that were replaced while they were down, which must adopt that map.

In a later run, only one shard had no leader, because two of its replicas could not confirm their data. `status` named both nodes, and advised to retire the site if
two disks were restored. Refusing each site with two old disks in a shard would pass the case, but would also end `node accept-loss` for them, which loses nothing if the third replica is complete.

That case now passes, in 20 of 20 runs, because its topology shard keeps a leader and the site is refused. It fails on 0.4.0, and the change that made it pass was not traced.
If two topology replicas have moved, that shard has no leader, so nothing can compare or store anything (`restored_site_adopts_moved_topology_shard`, expected to fail, 3 of 3 runs).

**Test.** The case `restored_site_adopts_later_map`, and `a_node_finds_an_added_node_through_another_site_but_adopts_only_the_map_of_its_own`.
