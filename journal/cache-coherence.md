# Cache coherence

## The problem

Without a cache, each path component cost a round trip with a leadership check: 1,400 `stat` calls a second from one
process. The aim was a cache that keeps P3 and P9, in which a dead client stalls nobody and no clock matters, and which
lists 500,000 entries with their attributes in 5 s.

These cannot all hold. The history checker's `rename-order` uses `lstat`: once a rename has returned, no mount of the site
may find the old name. If a `stat` is ever answered from a cache, the writer must wait for that cache, or for a time after
which it is known to be unused.

## Options

| Option | `stat` | Open or write | Dead client | Result |
|---|---|---|---|---|
| Timeouts alone | Stale | Stale path | No effect | Breaks P3. Not built. |
| Validate every call | A round trip | A round trip | No effect | No cached `stat`. Not built. |
| Invalidation in timestamp order | Stale until the invalidation arrives | One more round, to all shards of the path | No effect | Built, as an experiment |
| Leases with recall | Current | No extra request | Delays writers once | Built |

The choice was made on a model with assumed latencies, in which timestamps took 3.2 requests per call against 0.56.
[Running both](../experiments/timestamp-invalidation) behind the kernel confirmed it, by a smaller margin: with timestamps,
tools that write took 1.1 to 1.4 times as long, tools that read over twice as long, and `eda` 13% to 30% more server CPU. A
second mount found a renamed name 3 times in 900, and always while it was paused. With leases it never did, but a paused
mount delayed the rename by 250 ms. The kernel also walks cached dentries without telling the mount, so with timestamps a
stale path could only be refused afterwards, with `ESTALE`.

Leases won, because they keep every call linearizable and are cheaper. The lease is 250 ms, below the time that a cut may
wait for file data. A longer one would raise the kernel's hit rate and the delay alike. Ending each lease at a timestamp too
keeps P3 free of clocks. [The promises](../docs/promises.md#caches) state what remains.

A lease key is a lock of the store, so the store needs no knowledge of rows, and a merge recalls as any transaction does.
The recall precedes the proposal. Overlapping it with the log write would be faster, but recovery could then commit a
prepared transaction whose recalls were unfinished.

## What it gained

The same build was faster with the cache than without: 1.4 times for `rm -rf`,
2 for untar and `git clone`, 3.6 for `make`, 10 for `git status` and 13 for reading a tree. The process cache, the kernel's
timeouts, kept pages and prefetched listings were not measured apart.

## Thousands of mounts

At first any read had its shard polled for a second: 19 polls, each with a leadership check. 4,000 clients that together made
10,000 `eda` calls a second then saw a p99 of 630 to 810 ms (one run), where 16 clients saw 6 to 13 ms.

| Option | Result |
|---|---|
| One poll per node | Not built. It gains nothing on a site with as many nodes as shards. |
| A longer lease | Not built. A stopped mount would delay writers for longer. |
| Hold a lease only while reads are more frequent than polls | Chosen: p99 6 to 12 ms, and 477 µs of server CPU per call against 676 |

The first eight or so reads of a shard after a pause now go to the leader. `LeasePolicy::Always` keeps the first behaviour.
The simulator mostly uses it, because its sparse workloads would otherwise seldom reach the cache.

An idle client acknowledges no recall, so each write of a popular key also went through the grants of all idle clients. Such a
grant is now dropped once its lease has ended. That was found by reading, and not measured apart.

## What failed

- **`FUSE_NOTIFY_INC_EPOCH`** takes no lock, but by the kernel's source it makes every dentry invalid rather than expired,
  which unhashes working directories. Not used. **Expire-only** invalidation loses to a revalidation whose reply is in flight.
- **The directory lock as a barrier.** The plan was that an invalidation waits for unfinished lookups. Recent kernels return
  `ENOENT` first if the dentry is not hashed yet, and `fuser` hides that result. So the mount writes the notification itself,
  and repeats it.
- **A short read.** The history checker found one close-to-open violation in 10,557 reads. The likely cause: the kernel
  drops a `getattr` reply that an invalidation overtakes, and reads up to its old size, which the lookup at each open used
  to refresh. Such handles now bypass the page cache, and 51,479 reads in a later run had no violation. That fix then broke
  following a growing file, because only the page cache asks for the size before a read past the end.
- **Two equal renames both succeeded**, because the source of a rename can come from the kernel's cache, unseen.
- **Opens for writing from the cache** succeeded at a site without a quorum, and a shell ignores the error of `close`. They go
  to a node again.
- **`ls -l` took 28 s** on a busy machine. The guess was slow row reads. In part, each partition's shard had no session yet,
  so its first thousands of entries were looked up one by one.
- **Spinning for 200 µs** after each request, to save a wake-up, gave 55 and 57 µs for a cached lookup, against 93 and 36 µs
  without, on a busy machine. Dropped as inconclusive, and later [measured on a quiet one](mount-latency.md).
- **A live directory stayed empty on one mount.** Another mount had moved it between the kernel's lookup and a rename onto
  its name, so the kernel marked it as deleted. It now gets a new node id. Sending the expected inode with the call would also
  protect descriptors of it, but a second mismatch would reach the user as `ESTALE`.
- **`mkdir` failed with `ESTALE`** on the new name of a moved directory. The assumption had been that the kernel repeats every
  call after `ESTALE`. It does not if the lookup of the name to create fails.

## Open

- With cached paths, renames reach the kernel's rename lock during a loss of quorum, and wait there for each other. In a
  150 s history run, three took 17 to 18 s, above the 15 s of `refusal-time`. Probably their lookups used to fail first.
- A busy mount still polls each shard that it reads 17 times a second. Thousands of busy mounts were not measured.
- A merge is one transaction, so all of it waits for a recall.
