# Commits and round trips for small files

## Problem

Tools wait for one call after another, so their time is the number of log writes and round trips in turn. Version 0.2.0 had added some.
`MOUNT_LOG=LOG scripts/bench-tree MOUNT 1000` counts them. The machine was shared, at a load average of 60 to 100, so this entry has counts only.

| Step | Mutations before | After | Reads before | After |
|---|---|---|---|---|
| Untar, for a file | 2.1 | 2.1 | 0.40 | 0.25 |
| `git clone` | 2.2 | 2.2 | 0.49 | 0.10 |
| `git add` and commit | 4.6 | 4.6 | 4.4 | 2.3 |
| `rsync -a` | 6.2 | 6.2 | 2.6 | 1.2 |
| `rm -rf` | 1.1 | 1.1 | 0.07 | 0.02 |
| `du` | 0 | 0 | 0.17 | 0.17 |
| Python's `venv`, for each of 1,476 files | 2.6 | 2.6 | 1.9 | 0.7 |
| `echo >>` | 1 | 1 | 1.1 | 1.1 |
| SQLite, for a commit with a rollback journal | 15.2 | 6.2 | 4.5 | 1.1 |
| SQLite, WAL | 9.7 | 1.3 | 0.4 | 0.1 |

*Before* already has the first change below. *After* also has the [cache's](cache-coherence.md) changes, which removed most reads of directories.
One of the reads of `git add`, `rsync` and the rollback journal is the release of a claim, for which nothing waits.

## Changes

| Change | Gain by itself |
|---|---|
| The permission check after a create uses the create's reply | One read for each new file on a mount without a lease |
| The claim travels with the open | One read for each `O_RDWR` open: 2,002 calls became 1,001 in `rsync` |
| Lock delegation | 913 changes of locks became 7 with a rollback journal. In WAL mode 643 became 13, and 315 commits became 110. |
| A group commit and a change of locks keep the client's cached values | 616 reads became none in WAL mode. The client had recalled its own values. |
| Short appends stay in the manifest | Under 5% of 40-byte appends wait for a chunk write, instead of all, and a log has that many fewer chunks. Each commit carries up to 1 KiB more, also across the WAN. |
| The atime travels with the commit | `cp -a` makes 3.2 mutations for a file. It needed one more for the times. |
| `SEEK_HOLE` | A copy of 33 extents in 256 MiB reads 33 times instead of 258, and no longer grows with the holes. |

## Locks

| Option | Verdict |
|---|---|
| Release in the background | Another mount's next `F_SETLK` can fail although the release has returned. |
| Locks in the leader's memory | Still a round trip each, and a [grace period](file-locks.md) after elections |
| A delegation that lasts until it is recalled | A stopped mount would block others for 15 s long after its last lock, and a new leader knows no claim by which to recall it. |
| All locks as an ordinary holding for 0.5 s, recalled through the claim (chosen) | No new row, and fencing is unchanged. A contender that cannot reach the holder simply outwaits it. |

A recall takes only the lock that orders the messages to the node. With the lock of a whole change, two mounts would deadlock
if each refreshed a file that the other had claimed.

## A writer that never won

With one client in an `fsync` loop, another's append took 9.1 s in the simulator. A loser must rebase and have its base checked, which takes longer
than the winner's next commit, and its backoff only widened that gap. The leader now reserves the file after three losses, and the same
appends take under 0.5 s. A queue for all stale commits was not built: it would turn every commit under contention into a handover.
A group commit gets a reservation only on the files that its coordinator leads.

## What remains

- P1 needs a log write for the create and one for the close, and a chunk write before that above 4 KiB. Untar, `git clone` and `rm -rf` are at
  that count, so only a faster log write can speed them up.
- `rsync` makes three attribute calls and a rename for each file, and each must be saved when it returns.
- An open for writing asks a node, so that `echo >>` fails before it writes at a site without a quorum.
- `cp -a` lists extended attributes twice for each file, and those are not cached. A `stat` after a rename asks a node for the ctime.
- `eda` through a mount costs 180 µs an operation on the event loop and 100 µs on the FUSE thread, about 30% of it in wake-ups. So
  8,000 a second saturate the loop, which probably explains the read p99 of 90 ms. `FOPEN_NOFLUSH` would save a request for each
  read, but closing any descriptor must release `fcntl` locks.
