# Writes beside dead nodes, and racks

## The problem

A chunk's hash fixed its three nodes, so every two nodes of a site shared chunks. With 2 of 40 nodes dead, about 0.4% of all chunks had no quorum, and
three of four writes of 512 MiB failed with `EIO`. That lasted for the 300 s until the nodes were declared dead, while `status` said that the site
served calls. Placement also knew no racks, so one switch could take two replicas of a shard.

## Where to write

| Option | Result |
|---|---|
| Declare a node dead sooner | Not built. Each reboot would start to copy 45 TB |
| Take a silent node out of the map at once, and delay only the rebuild | Not built. It reuses the placement epochs, but each change of epoch makes every open file store its chunks again and every node scan its index. It also needs the topology shard, and seconds to notice |
| Write to any live node | Not built. A reader, the audit and the other sites would have to ask all nodes after each miss |
| Write to the next three nodes of the same ranking | Chosen. It needs no coordination, and a miss costs three more reads |

A spare is used only once the homes lack a quorum. With one dead node, a third copy on a spare would be safer, but each restart would then move a
thirteenth of the site's new data twice. A full home is not replaced, because the spare could never hand the chunk over, and the site would fill unevenly.

The fence of placement epochs needed no change: a spare is a chunk node of the writer's epoch, so its pass for a later epoch still finds the chunk.

A node that got a chunk of which it is no home used to start a pass over its whole index. During an outage, all nodes would have run such passes without
pause. A node now offers just those chunks to their homes, and runs one pass when a home that had failed answers again.

The collector proves that no node holds a page by asking all of them. A spare can hand the page over between two of those probes, which before happened only while
the map was changing. The homes are therefore asked once more at the end.

## Where racks are recorded

| Option | Result |
|---|---|
| In the layout, from which the first map is computed | Rejected. The layout is fixed, so no existing site could get racks |
| The topology leader copies them from its own cluster file | Rejected. Two leaders with different files would move all data back and forth |
| Each node reports its own, and the leader records it in the map | Chosen. A new site starts without racks and moves its empty shards |

Chunks are placed by racks only once all nodes have one. Otherwise a rolling restart of 40 nodes would make 40 sets of chunk nodes. Each set keeps its own racks,
because readers need the former places while chunks move.

The map is in the middle of a log batch, so it could not end in extensions. The racks are in an appended variant and in the unused bits of the node indexes,
which leaves the encoding of a map without racks unchanged.

## Checks

With 2 of 12 nodes killed, a write of 256 MiB gives `EIO` on 0.3.0, and now succeeds (`large_write_succeeds_beside_two_dead_nodes`). In simulated tests, a new client writes a
file of 375 chunks within 2 s beside two or four killed or paused nodes of eight, and all chunks end on their homes. A site of nine nodes loses each of its three racks in turn, whose
nodes return with an empty, an old and their own disk. Half of the simulator's sites with over three nodes have racks, but only 1 of its first 200 seeds wrote to a spare.

## Open points

- The collector and the audit still count silent nodes without regard to racks. So with a rack of three or more nodes down, no file data is freed until they are declared dead.
- A node finds its relay at another site among three consecutive nodes. If those share the failed rack, it asks the chunk's nodes directly, which takes more connections.
- Nothing was measured on 40 nodes, nor the cost of the three further reads after a miss.
