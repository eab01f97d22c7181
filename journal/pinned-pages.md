# Reads into a mapping whose pages are dropped

## Problem

From Linux 6.6, an `O_RDWR` handle is direct. The kernel pins up to 1 MiB of a reader's buffer, sends the request, and copies the reply into those pages.
An invalidation removes pinned pages too. `read_into_mapping_is_lost` lost data in 8 of 10 rounds.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Let the running reads finish before a drop | The pins precede the request. A thread can hold 255 pages while it waits for the fill of the next. |
| Fail each direct read that follows a drop | Nearly all have private buffers. SQLite in WAL mode would fail at each handover. |
| Fail the next `msync` | It needs the same search in `/proc`, and the program would fail in nearly each run. |
| Make `O_RDWR` handles cached again | It brings back the [zeroed writes](zeroed-pages.md), and `O_DIRECT` still pins. |
| **Write the data through the mapping too** | Chosen. `/proc/TID/mem` uses the present pages. Reading it back proves that one of them had it. |

The search runs only if mapped pages have come or gone since that thread's last direct read, or if that read went to a mapping.

## Open points

The mount gets no request for the direct read of another file system. It examines the first page fault of each thread after a drop, and fails the next
`msync` if one was in such a read. That misses a read without such a fault. It cannot find the buffer of io_uring, AIO, a 32-bit program or a thread that it may not trace.
No call drops a mapped page only if it is not pinned: `POSIX_FADV_DONTNEED` spares both kinds.
