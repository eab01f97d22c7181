# Closing the known defects

Each had a test that failed first, except where this page says otherwise.

## Data outside the reported lag

The documented gap was that a site skips the data of a deleted file. That was already fixed for the file's newest version.
What remained was narrower: if two sites each write and delete one file, the older version is hidden. A site that could
not fetch it counted the newer one as its replacement, and `sync` succeeded. A concurrent rename then revealed it as a
conflict copy without data. All versions of a record now count. The exception is a version of a retired site that a live
file hides: its data may be gone, and `site retire` would wait for ever.

The first test passed before the fix. It deleted the file at one site only, which makes the other write revive it.

## A site that was restored from a backup

Such a site cannot know it, and must accept writes alone. The stream check then refused it at each peer that had its lost
history, but not at a peer that had been cut off since the backup. That peer merged the new history, and after the
retirement a survivor held both: 5 transfers where 4 were expected.

| Option | Result |
|---|---|
| Refuse writes until a peer answers | Breaks P8 after every power loss during a partition |
| After a cold start, send nothing until every peer has answered | Closes the fork completely, but one dead site then stops the replication of any site that loses power, and a new cluster could not start site by site |
| Notice the copy from the inode numbers of the data directory | Misses block-level snapshots; not built |
| A new leader waits up to 3 s for the other peers after the first one answers | Built first. It cost 3 s of lag after a failover while a site was cut off, and left a fork if every holder of the lost history was cut off |

The second option replaced it, with its three costs reduced (`store/src/replication/verification.rs`):

| Cost | Remedy | Rejected |
|---|---|---|
| A failover or rolling restart would wait | The result lives in memory, and each event loop copies it from the topology replicas when it starts | A stored flag is restored with the disk. A flag in the polls never reaches a follower |
| A broken link would stop replication | A third site passes the probe on | Gossip has only the least position of all shards, so it hides lost items in one shard's inbox, and its age is unknown |
| A new cluster could not start site by site | The first contact between two sites is stored, and a site that no answering one knows is not waited for | A majority: an emptied site and two that never heard of it are one too |

The check covers all shards before any sends. A shard without lost items would otherwise move its watermark, and a peer could merge the
half of a lost transaction that had reached it on another shard. What the site sent before its restart is relayed meanwhile,
so that other sites do not stall on it. A dead site still holds the writes of a restarted one, until `site retire` or `site resume`.

The first version broke five tests that partition a cluster within a second of its start, before the check has finished. `dev up` had the same
race, so it and the simulated cluster now return only after the check.

One history is undecidable: the restored disks predate any contact with the holders, and no reachable site has ever heard from them either.
That is a new cluster, as far as anything reachable can tell. It now applies only to empty disks: see `bugs/membership/k4-restore-before-first-contact.md`.

## Two equal renames

The kernel ends `rename(a, b)` with success if both lookups give one inode. The first fix failed the second lookup with
`ESTALE`, and had to read `/proc/TID/syscall` to spare other calls: a revalidation and a lookup look alike, so it takes
two `ESTALE`s to stop a rename, and `open` retries only once. The lookup now succeeds with another node id. A rename
then reaches the site, and any other call gets one `ESTALE` on the node and is repeated. Its test also passes on the
mounts of an ordinary user.

## Slow links

Timeouts of 1, 1 and 4 s stalled the streams at a round trip above 4 s. Longer ones in the cycle would delay the end of
every partition by as much. The store now measures the round trip after a failure, and doubles it for its timeouts.

That broke P4 in turn. With a round trip of 18 s, a batch that was lost just before the repair held its stream for 35 s. A
paused node also counted as a long round trip, until the next failure. A long round trip is now measured every second, and
a stream starts again when it falls to a quarter: the same case takes 8 s.

This was found by reading, in a search for the cause of the simulator's rare convergences of 24 s. It fits them, but their
seeds were not reproduced: at `e61cd03`, seed 41187 takes 9.6 s, and the slowest of 7,975 others 13.0 s. The simulator now
names its slowest seed.

## A test that failed once

`a_name_that_arrives_before_its_bytes_never_gives_wrong_ones` is deterministic, and passed 100 times under load. Any change
of the code changes its schedule, though, and 35 of 200 other seeds failed. It expected an error after the origin's death,
but the bytes had arrived first, and were right in all 19 cases that were compared. Cutting the link at the death, or letting
the streams adapt first, left 16 of 100 and 57 of 200 failures. That case now drops file data between the sites, keeps its
assertions, and passes 200 of 200.

## A new certificate authority

Replacing it while the cluster runs needs two trusted roots, two revocation lists and three rounds of copies, and trusts a
leaked key meanwhile. With a stop, the only obstacle was that the cluster id is the hash of the authority's certificate. A
later authority now carries that id as its DNS name.

## Real processes

All runs used a debug build on a machine with a load average above 50.

| Check | Result |
|---|---|
| `scripts/test-scale DIR site_loss` | In two runs the destroyed site lost 1 of 112 and 145 of 421 saved files, all within its reported lag of 0.57 s and 10 s. The survivors lost none of 566 and 2,126, had one digest, and collected everything after a delete. |
| `scripts/test-scale DIR full_disk` | With all three disks of a site full and its logs refused, 15 writes failed and all 272 saved files were intact. A node that was killed in that state restarted once there was space. |

The first form of `full_disk` filled the disks to the last byte and then expected `ENOSPC`. It passed once by luck: a
refusal is itself logged, so without the reserve the call times out. The check now tests both states in turn.

## An unreadable file after a drain

Seed 25268 failed at `89a422e`, and later commits passed it by luck. [Fencing](fencing.md) has its trace and the fix.

## A livelock of the merge coordinator

Seeds 35772 and 95227 never finished at `3ab68b8`. A merge of a partial cut requests the next poll at once, before it
knows its own result. If one node leads all shards, that poll needs no I/O. If the job also fails without I/O, the
coordinator and the poller wake each other for ever, and virtual time stands still. A leader that refuses proposals during a
handover fails in that way. A real node would spin and fill its log until the failure ended.

After a failed merge, the next one no longer requests a poll, so retries follow the poll interval. A sleep after each
failed job was not chosen: it would delay every first retry. The simulator now fails a seed after 120 s of real time.

## A digest that changed after convergence

Seed 54235 at `3ab68b8`. [United directories](directory-union.md#pins-of-collection) has the cause and the fix.

## Overload looked like an outage

With two clusters on four cores at a load above 100, 0.2.0 failed 10,752 of 500,000 calls and 0.1.0 failed 9. No answer was wrong. A
simulation with disks that take 2 s confirmed the suspect: one call that timed out started a [refusal period](refusal-time.md), which
failed the calls of every shard that had not answered within the last second. The run under starvation was not repeated.

## Left

A conflict names the file's owner, not the user who made the change. That would add a uid to every placement and version.
