# The leader's side of file delegations

## Problem

In 0.3.0, several mounts buffered edits of one file and rebased them at commit time. The leader kept four separate things to make
that tolerable: truncation marks, mapping claims, commit reservations and lock delegations. Each had its own lease, and claims were lost
at a failover. About half of the known bugs were in this layer. Waiters for a lock polled, and were served in no order.

The replacement gives one mount at a time the right to buffer edits. This entry records the choices in the protocol and at the leader.
They were made by reading and by tests in virtual time, unless a number is given.

## Choices

| Question | Chosen | Other option, and why not |
|---|---|---|
| What does a delegation cover? | An inode. Its holder is a *buffer*: the handles of one mount that share their bytes. | One for each branch of an inode, with a row for each branch's tip. A branch has no stable name: equal versions collapse, and a commit can keep its base. Locks belong to the inode anyway. Writers on two branches now hand the delegation over, which costs time only after a remote write. The `Lineage` rows give the tip, so nothing is migrated. |
| How do recalls travel? | In a poll of their own, which waits for 2 s. | In the poll of the read leases. A client without a cache has none, that poll stops after 1 s without reads, and a contended key is not leased, so its mappings would get no recall. |
| How are grants and recalls ordered? | By a sequence of the Raft term and a counter. | Grants as events of the poll, as on the prototype's single stream. A create and an open must return their grant in one round trip. Hybrid timestamps do not order a deposed leader's grant before its successor's recall. |
| Who runs the queue? | The waiting calls themselves. Each presents its request to the state machine again when it is woken. | A task for each file. It would need rules for lost replies and repeated calls, which now are the same event again. |
| When is a grant no longer idle? | When the leader answers the waiter's call. | When the client confirms it. A client that writes and is then descheduled for 250 ms could lose acknowledged writes. The cost is that a waiter that dies less than a second before its turn blocks the file for a whole lease. |
| What does a refresh carry? | Nothing. It is sent before the commit, and the watcher's read waits for the outcome. | The attributes and the manifest, which saves two messages. A poll has no tokens, so a host with squashed root could have watched any inode and read it. |
| Where do a fenced mount's edits go? | To a new file with a conflict name. | To a concurrent version. The newest version keeps the name, so the stale bytes would have displaced the saved ones. |
| Which lock waiter is next? | The first that conflicts with no stored lock and no earlier such waiter. Its range is reserved. | Strict order. A reader that upgrades behind a waiting writer would deadlock, which it does not on a local disk. So a stream of shared locks can starve an exclusive one, as on Linux. |
| How does a commit across shards find the next waiter? | It asks each file's leader, in the round trip that locks the rows. | Only the coordinator's shard hands over. The same query is needed for the mtime rule and for the lease of stored locks. |

## The time of a late close

`make` kept an output that another mount had built between a `write` and its `close`. An earlier attempt to record the readers failed, because
mounts open files from their caches. A grant now recalls the leases on the file, so the leader sees each later reader. If there was one, the
commit takes its own time as mtime and ctime. Otherwise it keeps the times that `fstat` has shown, which git needs. A new leader assumes a reader.

## Wrong guesses

- A row that moves to a revived file kept the ticket of its grant. The leader took it for an unanswered grant, and evicted its holder after 250 ms.
- A transaction was marked as announced only if it had watchers. A watch that started while it waited for lease recalls would have missed the change.
- A reader got the last commit once a holder with mappings had been silent for 5 s. That returned old bytes after an `munmap`
  (`new_leader_misses_mapped_stores`), and made a timeout imply success. A reader now waits for the holder's eviction, as it did in 0.3.0.
- The leader refused a lock waiter's ticket once that had got its lock. A client that had to give the lock back then waited forever. The simulator
  found it in 2 of its first 500 seeds.
- An idle holder was evicted after 250 ms of silence even if it had acknowledged the recall. A waiting poll sends nothing, so a running mount that
  needed longer for its return lost its stores. An acknowledged recall now gives the whole lease.
- A `stat` beside a silent holder failed after 16 s, and a read only after 30 s. A failover restarts the holder's lease, so the simulator met that
  error, and was at first told to accept it. Both calls now have the same timeout and the same error.
- An unlock succeeded if an eviction had already taken the lock and discarded the edits, so only `close` reported the loss. One of 1,000 seeds found it.
- The library marked an atomic replacement as a rewrite. Other sites then fetched the predecessors of busy files, and the lag of their data rose to 4 s.

## Evidence

- **One log.** With a debug build on 4 cores of a busy machine, one run of `scripts/bench-shared-log` gave 478 appends a second for 4 mounts, and 469 for 64.
- **Planted bugs.** The simulator found 14 of 17 within 300 seeds. The patch omits the other three: a save that collects no stores, a grant of
  `may_grant_locks` beside another holder's locks, and a new leader that assumes no mappings. The last one's run ended at the unlock bug above.
- **An inverted append.** The history checker once reported, on the former layer, that an append preceded one that had ended before it started.
  Eight runs under load and 2,256 appends of a stress test did not repeat it. A commit on a stale base would have lost a record instead. That leaves a
  `close` that returned before its commit, which delegations exclude, and a step of the wall clock. The checker now records monotonic times.
- **Reads beside an overwrite.** About 3 of 10,000 reads of the checker returned the bytes of a new version, cut to the size of the former one, because the
  version changed between the kernel's GETATTR and its READ. The checker counts such a read as one of the former version.

## Open points

- The simulated runs of open files have one site, so they cover neither branches nor revivals.
- Nothing limits the watches or the unserved recalls of a holder that keeps polling.
- The truncation marks that formats 1 to 3 have left, under the site-local tag `18`, are neither read nor deleted.
