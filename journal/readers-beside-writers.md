# A reader beside a writer or a running program

## Problem

A writer keeps its version when another site overwrites the file, and so does a running program. The earlier read-only handles of their mount
share their kernel inode, and so read the overwritten bytes without any error. Ordinary readers must keep the page cache, so only such a file may pay.

## Options

| Option | Verdict |
|---|---|
| `FOPEN_DIRECT_IO` for all read-only handles | Not built. Each cached read would cost a request: 60 µs instead of 1.2 µs in the prototype. |
| Direct I/O for readers that are opened beside a writer or program | Not built. In both cases the reader comes first, and a handle cannot change its kind. |
| Another kernel inode for the writer or program | The name has one inode at a time, so `inotify` and mappings would no longer connect readers and writers. |
| Fill the pages with the new version for each `read`, and drop them afterwards | A mapping uses those pages without a request, and [the program dies](kernel-limits.md) when the size shrinks. |
| Fail each such `read` with `ESTALE` | Right, but needless beside most idle writers. It is the fallback. |
| **Move the kernel inode with the reader, and serve the writers directly from their former version** | Chosen. From Linux 6.6 all writers are direct, so only their mappings and `fstat` depend on the inode. |

A cached `read` names its handle when it asks for the attributes. An overwritten version gets no attribute timeout while it has a read-only handle, so each `read` asks.

## Why this move works where [two earlier ones](kernel-limits.md) failed

- Those moved at any request for the attributes, including the lookup of a new handle, which then shared the old writer's inode. Now only a call of an earlier reader moves.
- The editor's reads changed version. Now they come from its former version, until it takes a lock, seeks to the end or edits.
- The editor's save failed, because the reader's pages could have had stores. Now the save first drops the pages, and fails only if it finds stores.

A program's own handles keep its version, because a local disk would never change those bytes. The mount compares `/proc/PID/exe` only when a `read` is about to fail.

## A writer in the middle of its output

A reader gets `ESTALE` beside a writer that has written without a lock, as in `job > status`. Two fixes were built and undone.

| Attempt | Result |
|---|---|
| Move that writer too | It [lost its bytes](bugs/open-files/viewer-disturbs-running-writer.md) in an `ftruncate` to its `fstat` size, and its mapping raised `SIGBUS`. |
| *Displace* a sole `O_WRONLY` writer: move it, show it its own size, and move back before its edits and `SEEK_END` | It gave [four wrong results](bugs/open-files/displaced-writer-gets-wrong-answers.md). |
| Return the overwritten bytes | Not built. It would break causal order. |

Both handles have one kernel inode. `fstat` and a reopen through `/proc/PID/fd` name only that inode, and any process can inherit either descriptor.
So while the two have different versions, the mount can only guess which version such a call means. With `ESTALE`, the inode keeps one version.

## What remains

- `fstat` names no handle. The mount takes it for the reader's if its thread has opened only read-only handles, which serves `tail -f`.
  Otherwise, or if no move is possible, it shows the writer's size. After a move it shows the reader's size to the writer.
- Mappings and `sendfile` use cached pages without a request, as the probe `shared_pages` shows.
- The kernel reports no mapping. One that has never faulted on a missing page is not detected, and shows the new version after a move. Its stores then keep that version as a conflict copy.
- After a move, new handles share the inode. If one of them locks or edits the file, the old writer's edit fails with `ESTALE`, as after the move of a lock.
