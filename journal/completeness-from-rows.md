# Completeness from the site's own rows

## Problem

Ten cases showed a point or a snapshot that was called complete without one of its versions. A site had derived what a point has from the lifetimes in the log of one
origin, as [decided earlier](recovery-points.md#decisions). That log does not show a resolved conflict, a revival by another site, or an import.

## Which rows to read

| Option | Result |
|---|---|
| Scan all file rows as of each point | Not built for points: the work follows the size of the tree. It is used once for the snapshot of a retired site, and by the simulator's check. |
| A new row for each version that enters a file, as an index of changes | Not built. It adds a write to each merge and to each revival, and needs a new format. |
| Read the files that the inbox names, as of each incomplete point | Chosen. A version enters the rows only with an item of some inbox, and then moves at most to the inode of its conflict copy. |

An item keeps each later point incomplete until its version is fetched, or the rows of that point were read and lack it. A version that the present rows have needs no
read of the history. Any other takes one read for the last change of its file and of its copy, and one for each incomplete point before that change. An operation without
chunks has no item, so a load of metadata reads nothing.

The points before the last one that has a version stay incomplete too. Exact sets would let an earlier point complete, and a new leader, which starts after it, would
forget the item.

One guess was wrong. I first matched a moved version only if it was older than the item. A renamed copy also takes along the equal, newer version of a third site, and
an existing test failed: the old lifetimes had covered that by accident.

## Discards

An unlink, truncation or shortening names its version. The ledger cannot tell a fetched version from a forgotten one by its absence, so it now remembers up to 80,000
fetched ones, and counts any other as missing. That errs toward 30 s of lag.

## The end of a rewrite

| Option | Result |
|---|---|
| Hold the whole window while any rewrite is open | Not built. One log that is opened with `>` would keep every version of the site for days. |
| Flag each commit with whether its handle stays open | Not built. A close after `fsync` publishes nothing, so the old version would stay for good. |
| Keep a discarded version while the origin keeps changing its file | Chosen. It needs no message, and covers restarted attempts, but not a pause or another path. |
| Ask the origin since when each owner has files open for writing | Chosen too, for those. Each shard with touches asks each shard of the origin every 4 s. |

No rule can tell an aborted attempt from a whole version, and a job that rewrites a file for ever would keep all of them. So three stay for each name.

## Temporary files

The rule of [series](successors-at-other-paths.md) is gone, and a point needs all files that were deleted in its last 30 s. These figures are from single runs of the cases
on a busy machine. The job of the first writes at 5.6 times the rate of its link, and that of the second at 6.7 times.

| Fetches of the deleted files | `scratch_files_delay_live_data`: a live file arrives after | `temporary_files_delay_live_file` |
|---|---|---|
| All with the priority of live files | Over 90 s | 15 to over 35 s |
| Only 2 MiB at a time with that priority | 5 s | 12 to 14 s |
| The same, and new files wait 2 s while a point lacks more | Under 30 s, which is the limit | 7 to 11 s |

With the second row, the transfers of temporary files that were deleted a moment later took most of the link. Two simulated tests then still exceeded their lag of 75 s with a
window of 3 s, and they pass with the third.

The cost is lag. In the first case it was under 60 s, and now rises by a second each second for the 105 s that were measured. In `periodic_syncs_beside_temporary_files` it was under 90 s, and
passed that after 110 s. In both it is gone soon after the job ends. Those two cases now check that, and four simulated tests keep their loads and limits with a window of 3 s.

## The check

The simulator's race runs scan the rows of each complete point and snapshot, and ask the chunk servers. Their first failure was a fault of the check: the
`Version` rows of a deleted file have history, and no snapshot shows them. The scan of a retirement snapshot had the same fault.

| Bug that was put back | First failing seed |
|---|---|
| A point has only what the lifetimes of the log say | 14 |
| A point lacks a version that has moved to its copy | 3 |
| An imported version that the rows no longer have is skipped | 8 |
| A discard names no version | None of 40, although ledgers can hold one version. Only the cases and a unit test find it. |

The cost under a sustained load was [measured later](cost-of-a-merged-call.md#the-checks-of-050).
