# Free space for merges

A deletion frees nothing until its family is merged, and a merge deletes its inputs only after it has written its output. The reserve was at most 256 MiB, and a merge could need
1 GB or more. So [`rm -r` stopped a site](bugs/disks/deletions-use-up-reserve.md) whose disks were full.

## Options

| Option | Result |
|---|---|
| Merge in key ranges, and free the inputs step by step | Not tried. It is the only one that needs bounded space. But a run is one immutable file that snapshots and copies read, so it needs a new format |
| A larger reserve alone | The tombstones of small rows use it up: a family is merged only once half of it is garbage, and all shards get there together |
| Skip a merge by the policy's estimate of its output | Rejected by reading. The estimate takes each replaced row for an average one, so it is far too high if small rows replace large ones, and it ignores retained history |
| Stop a merge when little space is left | Rejected by reading. Each attempt takes the space, and nothing tells how much it will need |
| Refuse deletions near zero | Rejected. On a disk that also has file data, a deletion is the way out |

## The choice

- **The reserve** covers the largest family with its history files, 1/16 of it for summaries, 1/16 of all families for tombstones, and half of the former reserve. The loops of a node share one `SpaceLedger`.
- **Garbage is merged early**, at 1/8 and not at 1/2, while less than 1.5 times the tables' part of that is available.
- **A merge claims its space.** If its inputs are large for what is left, a dry run measures the output first. A merge that does not fit writes nothing, and the newer runs are still merged.
  One that frees under 1/16 of its input gets only a quarter of the space.
- **New log entries wait** while they would take the claim of a running merge. That also holds for followers and for changes from other sites.

The first version failed its test with 12 shards. Merges share a commit, so the second did not fit beside the first, and was not tried again after that had freed its inputs.
The second failed the case in one run on a saturated machine: one disk had 2 MiB left for 10 s, and an `rm` timed out. In another run, merges that freed nothing took up to half of the space, hence their limit.
That this caused the timeout is a guess. Two runs of the final version passed side by side.

## Cost

- Writes get `ENOSPC` earlier. By the formula, the reserve is about 15% of the metadata with 12 equal shards on a node, and 112% with one, if one family has nearly all bytes.
  With one shard, 1,500 MiB took 11,400 files with an attribute of 30 KB, and 833 MiB stayed free. Deleting 70% of them then made room within 13 s (one run).
- Near the reserve, a merge can rewrite 7 bytes for each that it frees, reads its inputs twice, and has normal priority. One that does not fit repeats its dry run after each checkpoint.
- Calls can time out while they wait for a long merge. A full leader does not hand over to a follower that is less full.

## What remains

Another program, file data on the same disk or changes from other sites can take the reserve, and a disk that 0.4.0 has filled lacks it. A merge then starts only once its output fits. The case has 250 MiB left for 1.1 GB of files, and passes
in this way. With 250 MiB left for the files with attributes, deleting 70% freed nothing: the site stayed up, and creations gave `ENOSPC`.
With much less, the tombstones fill the disk first, and the site fails calls until someone frees space.

A model tester once saw 32 threads use up the reserve of 600 MiB disks when they deleted files that a snapshot held: 14 calls gave `ETIMEDOUT`, 1,958 gave `EIO`, and the site recovered by itself. The machine was overloaded.
Ten further runs had no error, and left at least 8 MiB. The cause is unknown, and there is no case.
