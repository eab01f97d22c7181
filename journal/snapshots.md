# Named snapshots

## Problem

An `rm -rf` reaches all sites in 0.2 s. A tree that one site deletes must be restorable at another, with its data, and no user may gain
access through the old state. [History rows](history-rows.md) make a snapshot a pinned timestamp. This entry records the rest.

## Where another site takes its copy

If a site pinned its state on receiving the snapshot, one cut could hold both the snapshot and the deletion that followed it. So a creation
travels in a merge record, and **the cut ends at its timestamp for all origins**. Ending only the creator's part would admit a third site's
later deletion. Limiting the cut before it is causally closed could stall all origins behind one that is cut off, so the limit applies only to
a cut that already has the creation.

## Fetching the data

A site skips a version that is replaced before it arrives, so the first implementation listed files whose data no site might keep.

| Option | Verdict |
|---|---|
| Read missing data from the creator | The creator can itself lack a third site's version, which that site replaces before it hears of the snapshot. The data is then freed everywhere. |
| A task that scans each snapshot and fetches what it lacks | It scans the whole tree, and needs its own protocol to keep the origin from freeing a version. |
| A snapshot is a pending recovery point of each origin | Chosen. The fetcher, the origin's retention, relays and `sync` already handle points. |

Points change only with a job, so a local creation became a job without steps; it had been a transaction of the topology shard. The price is
that the lag includes a snapshot's data. That is right for a manual snapshot, which therefore outlasts a partition. A scheduled one must not
raise the lag without bound, so it is replaced like a target, and only one is pending.

## Space

Deleting scheduled snapshots at rounds of collection let a fast writer get `ENOSPC` first. Deleting them when a disk is *predicted* to fill
would let one burst of writes delete them all. So a sweep tells each node whether scheduled snapshots hold chunks, such a node defers a write
instead of refusing it, and the collector deletes snapshots only for a disk that is full. Its marks tell which ones free anything, and
also give `exclusive_bytes`. Scheduled snapshots expire by count and not by age, so an outage or a step of the clock does not delete them all.
For the same reason a site does not publish the expiry of a manual one.

The snapshot that undoes a restoration was first a manual one. A loop of 256 restorations would then have blocked all users for a day, and
each would have made every site fetch its data. It is now a kind of its own, which stays at one site.

## Access

- **Access needs the old and the latest mode, and the old modes of all former ancestors.** Without the last, moving an emptied
  directory out of a private tree would reveal its former files.
- I assumed that the last history row of a deleted file has its last mode. A merge that holds both `chmod` and the unlink writes the mode only
  to the tombstone, which has no history, so another site showed the file. Such a merge now writes the `File` row before it deletes it.
  Giving tombstones history would have cost two more rows for each unlink.
- **The kernel caches no name below `.snapshot`**, because a cached name would skip the check of the latest mode.

## Creating an entry named `.snapshot`

FUSE does not tell a lookup that it precedes `mkdir`, and the kernel refuses to create a name that it has found. Reading the caller's system
call and path from `/proc` would distinguish them, but needs the right to trace the caller. Instead the name is absent from a directory that
no snapshot has, which covers `tar`, `git clone`, `cp -a` and `rsync` into a new tree.

## What failed

A restoration of 100,000 files failed on a busy machine, probably with a timeout. One directory of 10,000 files took 17 s, ten times as long as the same number
in small directories (debug build). After the split, each batch of 256 names locked rows on all shards. Ending a batch with its
partition made every run time out, because the home shard still coordinated it. With a redirect to the partition's leader, and names in hash order,
that directory takes 0.85 s.

A case with 4,500 files and two shards also timed out, and I blamed `restore`. That took 0.75 s; `diff -r` through `.snapshot` took 42 s, with two calls for each
path component (a debug build on a busy machine). The mount now reuses the attributes of a node that the kernel has. Letting the kernel cache
them too made `cp -a` lose hard links: the reply to a lookup has the node's id as its inode number, and each path has its own node.

## Open points

- `rm old; write new` on a nearly full disk gets `ENOSPC` although a scheduled snapshot holds `old`, because no sweep has reported that yet. A node
  could defer writes whenever its site has a schedule, until a round that began with a full disk has found nothing to evict and nothing deferred.
- A read of lost data in a snapshot searches for it until its timeout, even after the writer's retirement.
- A `CreateFiles` batch that another shard coordinates can outlast its transaction, for a reason that is not known. The redirect avoids that case.
- At 600 TB a round of collection takes far more than the two minutes for which a write waits. Until marking is parallel, such a site needs
  a threshold of free space at which it evicts snapshots.
- The audit for chunks without any replica covers only live files. A read of a snapshot fetches a lost chunk from another site.
- If the origin has freed one version of a manual snapshot, the site stops fetching the others too.
- Any user can use up the 255 manual snapshots.
- A full metadata disk refuses changes before snapshots are evicted, and only that of the topology leader causes an eviction.
