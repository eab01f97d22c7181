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
| Invalidation in timestamp order | Stale until the invalidation arrives | One more round, to all shards of the path | No effect | Modelled |
| Leases with recall | Current | No extra request | Delays writers once | Built |

[The model](../experiments/timestamp-invalidation) runs the last two on the same traffic. With 16 mounts, timestamps took
3.2 requests per call against 0.56, an open 362 µs against 64, and a write 1.31 ms against 1.06. Leases delayed 33 of about
124,000 writes by more than 10 ms, and a merge by 246 ms, when five mounts were paused. Its times are assumptions, and the
timestamp design was never run behind a kernel. There it has a further problem: the kernel walks cached dentries without
telling the mount, so a stale path can only be refused afterwards, with `ESTALE`.

Leases won, because they keep every call linearizable and are cheaper. The lease is 250 ms, below the time that a cut may
wait for file data. A longer one would raise the kernel's hit rate and the delay alike. Ending each lease at a timestamp too
keeps P3 free of clocks. [The promises](../docs/promises.md#caches) state what remains.

A lease key is a lock of the store, so the store needs no knowledge of rows, and a merge recalls as any transaction does.
The recall precedes the proposal. Overlapping it with the log write would be faster, but recovery could then commit a
prepared transaction whose recalls were unfinished.

## What it gained

[Mount performance](../docs/mount-performance.md) compares the same build with and without the cache: 1.4 times for `rm -rf`,
2 for untar and `git clone`, 3.6 for `make`, 10 for `git status` and 13 for reading a tree. The process cache, the kernel's
timeouts, kept pages and prefetched listings were not measured apart.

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
  without, on a busy machine. Dropped as inconclusive.

## Open

- With cached paths, renames reach the kernel's rename lock during a loss of quorum, and wait there for each other. In a
  150 s history run, three took 17 to 18 s, above the 15 s of `refusal-time`. Probably their lookups used to fail first.
- A mount polls each shard in use 17 times a second. In the model that is 21 requests per call for 800 mounts on 96 shards.
  One poll per node would cut it. Nothing was measured with more than six mounts.
- `ls -l` should lease several partitions at once.
- A merge is one transaction, so all of it waits for a recall.
