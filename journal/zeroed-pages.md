# Pages that the kernel zeroes (K17)

## Problem

The [first form of K17](open-file-layer.md#bytes-that-the-kernel-zeroes) let the kernel zero data in its pages, and then ignored those zeros in write-backs. It lost
1 of about 31,000 records of a growing mapped file, and by design it lost each real store of a zero in that range.

A write-back has whole pages, so no filter can tell a stored zero from the kernel's, or restore a store that the kernel has erased. The rule must be that **no page has data where the kernel can still zero it**.

## What the kernel does

A minimal FUSE server on Linux 7.3 kept a page of 4,096 bytes mapped, with a kernel size of 100. Each call extended the file to 2,000 bytes.

| Call | Zeroed bytes |
|---|---|
| Direct `write`, or `ftruncate` | None before the new size |
| `fallocate` | 100 to 1,999 |
| `fallocate`, with an empty `FUSE_NOTIFY_STORE` at 1,000 before the reply | 100 to 1,999, since that store has no effect |
| `fallocate`, with a store of byte 999 from a null buffer before the reply | 1,000 to 1,999, so the kernel reads its former size after the reply |
| That store alone | None. It raises the size, and fails with `EFAULT`. |

Besides, each attribute reply that changes the size zeroes the page from the new size, at any later time, because it waits for the page's lock.

## Options

| Option | Verdict |
|---|---|
| Hold fills back until the zeroing call has ended | The fill's page is locked, and the call waits for that lock. |
| Send the size in an attribute reply before `fallocate` returns | The kernel ignores those replies during the call. |
| Fail such a fill | A page fault is repeated only once or twice, and then raises `SIGBUS` for valid bytes. |
| **Raise the size by a store from a null buffer** | Chosen. Release 0.3.0 [used it](page-coherence.md) on 5.10, 6.1 and 7.3. |

For a node that can be mapped, the mount now raises the size before each size update, each fill and each `fallocate`, if it is stale. It makes the kernel ignore an update that would raise it.
So a file that only grows is never zeroed before its end. A mount that writes a file alone makes no further call.

Two zeroings remain: that of an update to a smaller size, and that of a call which is still running when its mount gives up the delegation. The mount tracks each from
before its reply until it has proof of its end, which is the return of the update, or the inode lock. Fills and attribute replies wait up to 50 ms for that, edits 250 ms, and locks and opens 5 s. If
data enters the page earlier, write-backs ignore its zeros until it has been invalidated. So the timeout never decides about saved bytes.

## Causes that the kernel model shows

`crates/vfs/tests/mounts/zeroed_bytes.rs` delays the zeroing by up to 1.5 s. Five of its first seven tests fail with the first form.

| Loss | Cause |
|---|---|
| Saved bytes became zeros | A recall gave up the inode lock during `fallocate`. The size had been current, so nothing tracked that zeroing. Whether this was the 1 in 31,000 is unknown. |
| Stores of any value were lost | `fallocate` zeroed them, or the kernel's size was still too small for them. |
| A cached write saved zeros, as before Linux 6.6 | The update had ended when the request arrived. It now counts until the mount has had the inode lock. One zero refuses the write, since the kernel can zero the page while the request is being read. |
| A store of zero over a fresh cached write was lost | K7 took it for the old byte, although the page had been filled again. K7 now ends for a page at its next fill. |

## Stores that cannot be recovered

In two races, the mount cannot tell whether a store was lost. It then fails the next `msync`, `fsync` or `close` of each mappable handle, even if none was.

- A page with data beyond a tracked zeroing is written back, or a later page is filled, which the zeroing would drop. Failing the fill instead would kill programs that only use the bytes
  before that size. Lowering the size only under the delegation was not built: `stat` would wait for silent holders, and `ftruncate` could still not wait for an update whose write-back it blocks.
  At first each later page counted. Then 4 of 10 runs of random edits under a lock failed a `close`, since another thread's read-ahead had asked for such pages before the truncation. They now count only once the kernel's size lets programs store there.
- K7 ignores a byte after its write has been answered. The write waits 5 ms for the invalidation, and no longer, because it can hold that page's lock.

## Stress

Twelve clusters with three mounts each shared four overloaded cores on Linux 7.3. Processes added records to one growing file of each cluster, by `write` or by stores after an extension, beside readers.
None of 101,525 saved records was lost. Twelve calls of `fsync` failed with `EIO`. The probable cause was an update from before the node had a mappable handle, so such an `open` now waits for it.
