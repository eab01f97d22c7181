# The requests behind a call through a mount

## The problem

On five sites, `bench metadata --via mount` completed under 1,000 operations/s per site, where the library completed 5,000.
In a tree that other sites kept moving, calls had a p99 of 170 ms.

All figures are from 5 to 8 saturated cores of a shared machine, where the CPU time of one build varied by a factor of two. So
they count requests, with a temporary patch, and are single runs. **The rate and CPU targets were not measured on an idle machine.**

| Per operation, three sites with three mounts each | Before | After |
|---|---|---|
| FUSE requests | 11.9 | 10.8 |
| Calls to nodes | 9.0 | 6.8 |
| of these, mutations | 1.2 | 1.2 |
| `Lookup` | 2.2 | 2.3 |
| Attributes for a lookup, whose directory is on another shard | 1.6 | 1.3 |
| Attributes for a permission check or `stat` | 2.7 | 1.4 |
| The same of a split directory, and attempts to lease its partitions | 0.4 + 0.9 | 0.4 + 0.2 |

## Two causes outside the cache

- **The benchmark's own path queries.** After each miss of its descriptor cache it called `GetPath`, which scans every shard twice and
  reads each ancestor: about 35 requests between nodes. With 25 threads and 20,000 descriptors, that cache had 200 entries, and was emptied when
  full. With `GuessPath` and two generations, five sites of five mounts went from 165 to 335 operations/s per site, and from 29.6 to 6.4
  confirmations of leadership per operation. Counting only the mount's requests had hidden this for an hour.
- **Busy polling.** Every mount with a request in the last 1.5 ms polled, until half of the machine was busy. It now does so only for one
  thread's unbroken series of 64 requests. The gain was not measured, because this machine never had idle cores.

## Recalls

A recalled directory name was left to expire, because removing its dentry breaks `getcwd`, and an expiry can lose to a reply that its
thread has not applied yet.

| Option | Result |
|---|---|
| Cache only frequently used names in the kernel | Not built. Those are the ones that a move recalls. |
| Fail the next use of the moved directory with `ESTALE` | Not built. That also hits working directories. |
| Expire the dentry once each recipient has sent another request, or sleeps | Chosen. It needs Linux 6.2, and the parent's lock. |
| After 5 ms, expire the parent's attributes, withhold them until the dentry is gone, and let the writer go on | Chosen for all other cases |

The last rests on `default_permissions`: the kernel checks a directory before it uses a name there. It is not used at once, because a
call that holds the directory's lock also needs those attributes, and would then wait for the timeout.

A `rename` of a directory that another mount has just used took 85, 90 and 95 ms at the median before, and 5.3, 6.1 and 4.6 ms after.

Names under the alias of a moved directory were not cached, so a rename into one also waited for a timeout. They now are.

## Changing directories

The kernel's request for a permission check equals that of `stat`, so its reply needs exact times. Keeping only the owner and mode cached
gains nothing, unless [the mount can tell the two apart](path-walks.md). Answering with the current time for a directory that keeps changing was rejected: two `stat` calls would differ without a change.

Each row lacks one change. Two sites with three mounts each, 400 operations/s, per operation:

| Without | Measure | With all | Without it |
|---|---|---|---|
| Leases on a contended directory for four clients | Calls for attributes, and recall messages | 2.07 and 0.99 | 3.57 and 0.73 |
| Giving up the parent's key with the mutation | The same | 2.07 and 0.99 | 1.90 and 1.23 |
| The attributes in a mutation's reply | The same | 2.07 and 0.99 | 2.10 and 0.90 |
| Reads under a lease without heartbeats | Confirmations of leadership | 6.8 | 11.1 |
| Shared reads of a split directory's partitions | Reads of a partition | 3.1 to 3.7 | 4.5 |

Giving up the key saves few messages, but takes a round trip out of the next writer's locks. The attributes in the reply matter for one
writer instead. `scripts/bench-tree` with 600 files made these calls for attributes:

| | Untar | `git clone` | `rm -rf` | `git add` and commit | A virtual environment |
|---|---|---|---|---|---|
| With them | 110 | 75 | 4 | 610 | 731 |
| Without | 264 | 286 | 66 | 2,131 | 2,775 |

A read under a lease first had its lease checked again when the reply arrived. That is unnecessary: no later leader had written when the
read started.

## Polls

Leases of 500 ms, renewed every 150 ms, cut the polls from 17 to 7 a second and doubled the kernel's timeouts. They were reverted: in history
runs, writes after a failover took up to 1.8 s of the 2 s allowed, and one beside a paused mount took 1.05 s against a limit of 1 s. A client's
renewals on all shards now fall on the same instant, so that they can share packets and heartbeats, and a recall needs no heartbeats. Those
two were not measured apart.

## Open

- A busy mount still polls each shard 17 times a second, and the kernel renews each name every 140 ms. So `stat` from 16 processes is
  probably unchanged. Both need a longer lease, for which a new leader must not wait it out: it could count the silence before its election.
- A walk of ten uncached directories takes up to 20 calls. FUSE shows one component at a time, but a directory's attributes could come with
  its subdirectories.
- One thread reads the requests and one serves them. The reader has a third of the CPU time in a profile. Reading on the event loop would save part of that, but
  needs a replacement for `fuser`'s session and replies.
- `mkdir` and other calls that span shards return no attributes of their parents.
