# Garbage collection and lost sites

## Stability

A record can go only when no concurrent operation can still arrive, and no timer can tell that. Topology leaders gossip
what they have merged, with a bound on what they wrote before. A vector is stable when every site has announced it and this
site has merged those sites up to their bounds. A generation captures a vector and ends when that is stable. An
announcement is kept until it is confirmed: a site that announces faster than this one merges would otherwise never be.

Generations are not stored or numbered. A row carries the timestamp of its last change, and the store reports the captures
of the last five generations. A new topology leader starts again from none, which only delays collection.

The grace periods, 2 generations for files and 6 for directories, come from earlier research on a model, in which one
generation failed one in ten collection-heavy histories.

## Finding what is due

| Option | Verdict |
|---|---|
| Scan the tombstones | Rejected: a blocked collection would rescan millions of rows. |
| An index row per deleted file, ordered by the time of its last change | Chosen. It costs one more row per delete, and a blocked collection costs one empty scan per poll. |
| The same for directories | Rejected: a directory's grace period restarts when *another* record drops a placement, which would need its lock. The records are in memory anyway, so the index is too, and after a restart all grace periods start at the newest change. |

A job purges up to 8,192 files per site, which is sized for 50,000 deletes a second. That rate has not been measured. Two
pairs of `bench metadata` runs at 2,000 calls a second (2 sites, development build, load average above 100) used 460 and
477 µs of CPU per operation with collection, and 471 and 477 without. They show only that the cost is small at that rate.

180 seeded histories with partitions and power losses, half of them slow enough for collection to run between the races,
all converged, passed `fsck`, and left only the counts and the root's rows once everything was deleted.

Pinning every stable cycle would remove an undone move from `conflicts list` about two seconds after the merge, before
anyone has seen it. So a cycle is pinned only when a popped placement refers to a deleted directory.

## Versions as rows

A file's row holds its head version, and each other version has a row. A write to a file with 1,999 conflict copies writes
one row of under 200 bytes (a unit test). It still reads them all, because the merge rules work on a whole record.

## Open files

A tombstone is purged about a second after the unlink, and with it the answer to "was this unlink local?", which decides
whether a later commit is dropped or brings the file back. Treating every purged file as remotely deleted would make
`rm -rf` of a running job's directory undo itself. So a client polls the files that stay open for writing, and the poll
leaves an in-memory lease that delays the purge. A lost lease errs towards keeping data.

## Sessions

Deleting a session row would let a delayed duplicate run again. A request therefore carries its start timestamp, and a
shard refuses one without a row that started at or before the newest row that it has deleted. The bound is read only when
the row is absent, so the common path is unchanged.

## Retirement

Each survivor stops merging the lost site and reports how far it got. The greatest position is the final cut: some survivor
has merged it, so it is causally closed and can be relayed, and none is beyond it. Each step is durable and repeatable.

Keeping only "the version that was complete when a newer one was merged" is not enough. Under sustained lag, a version
becomes complete after it was superseded, the lag reports it as safe, and the fallback would still be an older one. So
every version that is merged ahead of its data is retained until a newer one is complete. One survivor then has all
candidates, and one client commits the fallbacks there, which cannot conflict with itself.

The attachment cursor must pass the lost versions. Instead of a rule for retired sites, an unavailable attachment counts as
complete once the file's current versions are local. That also covers data that was overwritten before it was shipped.

## Continuity

Before a stream resumes, the receiver names its last item, which must be the sender's last item up to that position. A
nanosecond timestamp identifies the item, so no hash chain is computed. On a mismatch nothing is sent, the site is reported
as restored, and it refuses writes.

## Two million deletes

`bench deletes --count 2000000` at `43d92f8`, with five sites on one 8-core machine. One run, verified.

| | |
|---|---|
| Creates and deletes per second, all sites | 17,100 and 7,700, which saturate the machine |
| Largest node during the deletes | 585 to 611 MiB |
| Visibility p99 among the connected sites | 72 s during the deletes, 0.26 s after them |
| From the heal to convergence, and to zero tombstones | 72 s and 139 s |
| Disk of all nodes: start, peak, end | 7, 5,642 and 183 MiB |

| Median latency, ms | Cleanup blocked | After the cleanup | Ratio |
|---|---|---|---|
| Lookup in an untouched directory | 0.84 | 0.74 | 1.14 |
| Listing of an untouched directory | 1.36 | 1.21 | 1.12 |
| Create in an untouched directory | 5.83 | 4.76 | 1.22 |
| Lookup in an emptied directory | 0.81 | 0.69 | 1.18 |
| Listing of an emptied directory | 31.1 | 8.7 | 3.6 |
| Create in an emptied directory | 6.18 | 5.37 | 1.15 |

So the aim of at most 1.2 is missed, clearly for listings of emptied directories. A run of 10 million on a shared
32-core machine was stopped after eight minutes, while it was still creating files.

## Ten million deletes

`bench deletes --count 10000000` at `5c50a03`, with five sites on a 32-core machine. One run, verified. The changes since
the run above are in [apply-path](apply-path.md) and [merge-speed](merge-speed.md), and `docs/performance.md` has the figures.

The medians meet the aim of 1.2, except for the listing of an emptied directory: 1.31 (1.15 against 0.88 ms), down from
3.6. With one million deletes it was 1.00. Such a directory stays split, so a listing asks 12 shards; why that is slower
while cleanup is blocked is not established. Joining the partitions of an emptied directory would remove the fan-out.
The run needed 52 GiB of disk, and nearly filled it. [Backlog storage](backlog-storage.md) has the cause, and what replaced the purge job.

## Directories under overload

Ten minutes of overload took a site from 0.4 to 1.5 million tombstones. A job purged at most 512 directories, and during a backlog
one ran every 1.5 to 2 s: about 300 a second, against 2,300 `rmdir` calls a second of all sites. That difference is the whole growth.
A larger constant would move the limit, and would stall local calls after every long partition. A job now takes 512 more than
have become garbage since the previous one, so its cost is in proportion to the merges before it.
