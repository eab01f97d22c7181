# The kernel's pages, and shared mappings

## Problem

- After `fstat` had shown a new mtime, `pread` returned old bytes, or two versions in one call. The invalidation was started
  but not awaited, and a plain `read` could move the file to a new version under cached pages.
- A process that stored to a mapping and exited left 10 of 10 files wrong at a second mount.
- SQLite in WAL mode on two mounts lost 300 of 600 commits.
- Handles that bypassed the page cache could not be mapped before Linux 6.6, and from 6.6 on their mappings shared pages with
  another version.

## What the kernel does

Read in `fs/fuse` of 5.10 and 6.1, and partly of 5.3.

| Fact | Consequence |
|---|---|
| `FUSE_NOTIFY_INVAL_INODE` raises `attr_version`, so the kernel ignores the reply to the `getattr` that is waiting. | After an awaited invalidation, the kernel keeps the old size. A mapping then raises `SIGBUS`, and `splice` stops early. |
| `FUSE_NOTIFY_STORE` extends the file before it copies its data. In 6.1 an empty store does not. | A store of one byte from a null buffer sets the size and fails with `EFAULT`. |
| A short read lowers the size if `attr_ver >= fi->attr_version`. Before 5.16, and the stable series of April 2023, the test was `==`, which fails if any other file has changed. | There a read after an awaited invalidation can return zeros past the new end. So on kernels below 5.16, a reply with a smaller size goes first if its thread is the file's only user, and the invalidation follows after 30 ms. |
| Only an invalidation makes the kernel write back on the mount's request, and it drops clean pages too. | The mount looks at `/proc/TID/maps` first. |
| `munmap` queues the dirty pages, and on these kernels does not wait for the replies. `RELEASE` is sent in the background. | Nothing at the writer can delay its exit. The reader must wait. |
| A truncation blocks the write-back of its file, and a cached write keeps a page locked. | Neither may wait for an invalidation. |

## Pages

| Option | Verdict |
|---|---|
| Leave a change of size to the kernel, which then drops the pages (the earlier design) | A reply that another overtakes drops nothing, and a second thread can read while the first is dropping. |
| `FUSE_AUTO_INVAL_DATA` | A request for each `read`, a lost cache after each own write, and no effect on mappings. |
| Store the real last byte | It may not have reached the site, so `stat` would wait for another site. |
| Store a dummy byte, then invalidate | A concurrent reader of the last page sees it. |
| Store from a null buffer, invalidate, then reply (chosen) | Passes on 5.10, 6.1 and 7.3. If a kernel ever copies first, a read can be short, but has no wrong byte. |

A writer that keeps its own version used to share the kernel's inode with new handles, which used direct I/O. Its size,
`fstat` and all mappings were shared regardless. New handles now get another node: the open fails with `ESTALE`, and the
kernel's second lookup finds an alias. The name of a file that is open for writing is not cached, so that `stat` by path gets
there too. A name that was cached before that open can still lead `stat` to the writer's version for 140 ms.

A handle still does not follow a new version until some `open`, `stat` or lock on its mount. Making it follow before any
other news is shown needs a running lease on the shard of every open file, including each mapped library, and a call before
each reply for every open file that changes often. That was not built.

The store runs on another thread, so a truncation could overtake it, and the kernel's size returned to the old one. `fstat` was
right and `SEEK_END` wrong. The write-back of a mapping for another thread's commit was enough: beside a metadata load, 50 of 114
runs of `fsx` failed. A truncation now lowers the size of a queued store, and waits for a running one before its reply. It cannot
wait for the whole invalidation, whose write-back it blocks. The store can wait for such a page too, but only after it has set
the size, so the wait ends after 1 s.

## Mappings

FUSE reports neither `mmap` nor a store.

| Option | Verdict |
|---|---|
| Write back at each unlock, invalidate at each lock | Programs that use atomics in the mapping take no lock. |
| Find mappings in `/proc` at each `close` and lock | Misses other PID namespaces, and deadlocks with a `close` from `execve`. |
| A row like that of locks | Two log writes for each `mkstemp`, and a paused mount's plain writes would be fenced. |
| A claim in the leader's memory for each `O_RDWR` handle (chosen) | Two reads for each open. A second mount gets direct I/O, on which the kernel refuses `MAP_SHARED`. It also refuses a harmless mapping while the first mount merely has the file open. |

- The first version watched each claim with its own long poll. 4,096 open files would have used up a client's calls, so one
  watch now serves a shard.
- Readers first waited 1 s for a silent claimant. On an emulated machine with 5.10, saving 4 MiB kept the mount silent for
  longer, and 8 of 10 files were wrong. They now wait 5 s.
- The claimant knows that the kernel's queue is empty from `poll` on the device, and allows 3 ms for a request to reach the
  event loop. A marker through the queue would be exact, but needs a call on the mount's own tree, which can keep a killed
  mount from exiting.
- A read-only SQLite reader maps the index through a read-only handle, which needs no claim, and 92 of 100 queries were wrong:
  its lock refreshed the index but not the log. Refusing that mapping would miss a handle that was opened before the claim. A
  lock now refreshes all open files of its process, as a release commits them.
- A page that is written back holds the old bytes around the stores. After a rebase, the bytes that the other mount had
  changed are put back, from a comparison of the two versions.

## A read beside another thread's `stat`

At a distant site, 3 of 240 reads of 300 kB had pages of two versions. One `pread` took several requests, each as long as the fetch of
a chunk, and another thread's `open` moved the file in between. FUSE reports neither the start nor the end of a read that uses the page cache.

| Option | Verdict |
|---|---|
| Direct I/O for all readers | Exact up to 1 MiB, but no page cache, and no shared mappings before Linux 6.6 |
| A new kernel inode for each version | `fstat` must still move an open handle, and other handles share its inode. |
| `FUSE_AUTO_INVAL_DATA`, to hold new reads back | A request for each `read`, and the end is still unknown |
| Move only after 10 ms without a request of another thread (chosen) | The same check passes twice, with about 240 reads each. |

What remains is a read from cached pages during the invalidation. That is the window of a `write` on a local disk: on ext4, a loop of
such reads beside an overwrite every 20 ms returned two versions in 80 of 336,962 calls.

## Appends that the kernel splits

The kernel can split a cached append at a page boundary, so a commit waits up to 100 ms for the second part, unless the appending
thread itself asks for the commit. A handle stores the thread of its latest call, and `get_attributes` read it after a round trip.
Another thread's `stat` then committed as the appender, without the wait, and a second mount's records were stored between the parts.
The call now reads its thread before it first suspends.
