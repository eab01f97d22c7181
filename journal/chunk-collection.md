# Collection of file data at the firm's size

## Problem

The topology leader scanned all rows once for each 4 million chunks, which is over 130 scans at 600 TB, and sent every mark to every node. The audit ran
there too. And a writer got `ENOSPC` although the next round would have freed the disk.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who scans | The leader of each shard, on one shared snapshot | The topology leader, which is the site's serial component |
| Who keeps the marks | Each node, in a table of its own chunks: 9 bytes each, or 400 MB at 45 TB | A list of received marks, which grows with duplicates. A Bloom filter, because a marked page must prove that its children are marked |
| Who gets a mark | The chunk's homes and spares | All nodes: 40 instead of 6 copies. Only the homes: a spare would free nothing while a home is down |
| A full disk | One wait when the disk fills, until a later round expects no more space | A wait for each write: a site that is really full would block each one, and the `rm` that is ordered behind it |

A node sweeps only if every marker has confirmed its marks, and only chunks whose marks were addressed to it. Simulated tests cover a node that misses one
marker, an outdated map, and races with crashes on nine nodes. The seeded runs of whole clusters have at most five nodes, where every node gets every mark.

## Results

The example `write_tiny_chunks` filled one site of three nodes, half of the chunks in files with 32 extents and half in files with 4,000. These are single runs on four cores of
a busy machine, and the load differed between them.

| Chunks | Measure | Before | Now |
|---|---|---|---|
| 2 million | One round: CPU of the busiest metadata loop, s | 0.8 | 0.5 |
| 2 million | One round: CPU of each data loop, s | 0.4 | 0.9 |
| 20 million | The audit and the round after a restart: until the metadata loops are idle, s | 100 | 45 |
| 20 million | CPU of the busiest metadata loop meanwhile, s | 33 | 11 |
| 20 million | Peak memory of the nodes, MiB | 171 to 302 | 297 to 367 |

A small site pays more on its data loops, which now scan their index twice. The large files shared a directory, so one shard had half of all chunks and ended last.

The first rule for waiting counted the log of a cut-off site as about to be freed, so writes waited for the whole 2 minutes. Two cases timed out on that.

## What stands in the way

- After any restart, every node probes its peers for all its chunks. With 20 million on each node that took about 3 minutes of CPU on each data loop, far more than the audit. It could
  be limited to the chunks that the restarted node should hold.
- A shard is marked by one task. 150 million files, and more than three nodes, were not measured.
