# Open files and the kernel's caches

## Problem

All handles of a file in one client must share their edits, an open must see the latest version, and a handle must never
blend in a concurrent remote version. With one state per inode these conflict: a new open moves the state to the remote
version, and the old writer's next write lands on bytes that it never saw.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A new open finds a remote version while a writer is open | Show the writer's old bytes (breaks causal order); move the writer (blends); give the new handle its own state | Its own state. The kernel has one page cache per inode, so the new handle uses direct I/O. |
| When may a writer follow a newer version? | If the version's origin is this site; ask the node for the successor of the writer's own version | Ask the node. The origin was the first implementation, and is wrong with three writers: another local client can edit the concurrent remote version. |
| `O_APPEND` across mounts | One commit per write; replay the appends on the version that made the commit stale | Replay. A commit with an unknown outcome must be resolved first, with its request id, or the replay duplicates it. |
| Page cache | Direct I/O everywhere; `AUTO_INVAL_DATA`; write-through and dropped at open | The last. The others cost a request for each `read`. Append handles use direct I/O, since the kernel can split a cached write at a page boundary. Not measured against each other. |
| A failed lookup without a quorum | Let each call take 12 s; shorten a call that directly follows a timeout | Shorten it to 1 s. The kernel can repeat a failed lookup, and 24 s would break P1. |

## One revival per site

A 30-minute history run found that two mounts of one site each recreated a file that another site had deleted.

| Option | Verdict |
|---|---|
| The second mount opens whatever has the name | Wrong: that can be an unrelated file, and the right one can have been renamed. |
| Bring back the same inode | Other sites may have purged its record. |
| A pointer in the tombstone | The tombstone is purged within seconds, and a handle can be idle for days. |
| A row from the old inode to the new, owned by the new record (chosen) | The new inode takes the old one's shard, so following and purging need no other shard and no extra read. It costs one byte in each file record. |

Working through it exposed four more defects, each now under test except the last. The creation was not resolved after an unknown
outcome. A lock on the old inode did not exclude one on the new. The file came back without what other mounts of the site had
saved before the delete. The reply of the final `chmod` could make another writer's version the base of the first one's bytes.

A history on separate machines then showed a third site's concurrent edit reviving the old inode between two local saves, which split
the writers again. A commit now says when its handle was opened, so one from before the revival follows it, and a later one stays.

## Failures found through the mount

- **Invalidating after every change of version lost a read.** A reader at the end of a file got 0 bytes after another
  mount had appended. The `getattr` that moved the handle to the new version also started an invalidation, and the
  likely cause is that the kernel ignores attributes that an invalidation has overtaken. It drops the pages by itself
  when the size changes, so the client now skips that case, and the read succeeds.
- **`ESTALE` on a name that always existed.** With four threads replacing one name by `rename`, 3 of 2,615 opens and 13
  of 3,530 `readlink` calls failed: the inode was deleted between the lookup and the call, and the kernel's one retry is
  not always enough. Opening a deleted inode now succeeds, as on a local disk: 0 failures in 4,651 calls.
- **ctime did not advance before the commit**, which failed one `posix_fallocate` case of pjdfstest.

## Cost of a small file

`tar x` as root makes four durable rounds per file: create, `utimensat`, `fchown`, `fchmod`. The commit of the data is
merged into `utimensat`, so `close` sends nothing. Each path component adds one lookup; a directory's attributes, which
are on another shard, come from a cache, because the kernel asks again for any `stat`.

Measured on two sites of three nodes, on a shared 32-core machine with a load average of 40 to 68, so these are upper
bounds. 17,418 files took 365 s. Mean call times for 1,500 files, under `strace`:

| `openat` | `utimensat` | `fchown` | `fchmod` | `write` | `close` |
|---|---|---|---|---|---|
| 5.2 ms | 3.8 ms | 2.1 ms | 2.0 ms | 0.3 ms | 0.3 ms |

Not tried: skipping an `fchown` or `fchmod` that changes nothing, which must still advance the ctime; caching entries.
