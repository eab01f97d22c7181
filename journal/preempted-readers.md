# Zeros in the read of a preempted thread

## Problem

A cached `read` takes its pages first, and the size of the file afterwards. The last page is padded with zeros. A local file system appends into that
page, but a mount can only drop it. So a thread that is preempted in between combines the dropped page with the new size, and returns the padding.

[`preempted-reader.c`](../tests/cases/preempted-reader.c) takes a reader's processor at a random instant, for up to 20 ms, while the size changes.
These are its reads with zeros on an emulated Linux 6.12 with `preempt=full`:

| Change | ext4 | Mount, before | Mount, now |
|---|---|---|---|
| Append, on the reader's mount | 0 in 1,000 rounds | **14 in 400** | 0 in 400 |
| Append by another mount | | 0 in 150 | 0 in 150 |
| Truncation | **564 in 1,000** | 0 in 120 | 0 in 120 |

Another mount's commit probably outlasted the preemption there. It does give zeros in virtual time: see `preempted_reader_gets_no_zeros_beside_an_append`.
Linux 7.3 with `preempt=none` gave none in any row, not even on ext4. There, only a hypervisor or an interrupt can stop a thread at that instant.

## Options

| Option | Verdict |
|---|---|
| Direct I/O, or no attribute timeout, for all readers | Not built. Each cached read would cost a request. |
| Write the new bytes into the page with a store notification | Not built. The kernel raises the size before it copies them, and drops the page before it sends a direct write. |
| Evict the page with `POSIX_FADV_DONTNEED`, which skips a page in use | Not built. It never evicts a mapped page, and comes too late for a direct write. |
| A fixed grace period, as before Linux 6 | Not built. It delays each append beside an idle `tail -f`, and a thread can outlast it. |
| Wait for every runnable thread of the machine | Not built. Any starved process would block the appends. |
| **Wait for the known readers that are runnable** | Chosen, as K9e. |

A node remembers at least the last 256 threads that have opened it or sent a request of a `read`. After it has dropped a padded page, the size stays until each of
them has sent a request, is not runnable, or has run for 200 µs by `/proc/TID/schedstat`. A sleeping reader costs one read of `/proc`. Appends pay
nothing unless the last page has been read since the previous one, and reads pay nothing.

## Threads that have sent no request

A review objected that a thread pool reads through one descriptor, so a thread can be unknown. Searching the descendants of the known threads would
miss a descriptor that was passed over a socket, and needs a search of `/proc` anyway. So the mount searches all processes for runnable threads that
have the node open. That costs a read of `/proc` for each thread of the host, which is too much for each line of a log that `tail -f` follows.
For a second after such a search, the attributes therefore get no timeout. Each `read` then names its thread, and further appends need no search.
A reader outside the mount's PID namespace cannot be found, and gets a direct handle.

## What remains

- Before Linux 6.6, a direct handle cannot be mapped, so a reader outside the mount's PID namespace keeps the page cache. So does one that has received
  its descriptor from inside.
- A truncation cannot drop the last page while that can have stores. The kernel then zeroes it under a running read, as on ext4.

## Starved readers

A `SCHED_IDLE` reader on a busy processor is runnable for seconds, and the appender's whole mount waited for it. In 444 samples of its `/proc/TID/stack`,
it was preempted in user mode 259 times, had not yet taken the reply to its request for attributes 183 times, and was in a fill twice.

| Option | Verdict |
|---|---|
| A timeout, or a write order that does not wait for refreshes | Not built. The first returns zeros, and with the second `sendfile` misses an append after its marker. |
| Raise the reader's priority | Not built. It changes a thread of the user, and needs root too. |
| Compare `syscr` in `/proc/TID/io` with its value at the last request | Not built. It works without root, but each `read` of a growing file would cost a read of `/proc`. |
| **Skip a thread whose stack is one of a few known ones** | Chosen. Any other stack, or none, keeps the wait. |

The longest `mkdir` fell from 3.7 s to between 0.2 and 1.1 s. The rest is probably a fill, whose page stays locked until its reader runs.
