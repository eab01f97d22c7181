# Latency through a mount

## The problem

One process created 628 files a second, 1.6 ms each, against a floor estimated at 0.6 ms. That latency also decides untar,
`git clone`, `rm -rf` and every benchmark phase that the kernel serializes.

Figures are from an otherwise idle virtual machine with 32 cores: one site of three nodes, medians of three alternating
runs of 0.35 s a phase. Runs of one build differ by up to 30%.

## Where the time went

`perf record -e raw_syscalls:sys_enter -e raw_syscalls:sys_exit` on the mount and the nodes gives each read, write and log
write a time. These are the medians of about 100 calls, in two traces. Tracing itself adds to them.

| Step, µs | Create | mkdir |
|---|---|---|
| The mount's FUSE thread has the request, until the call is sent | 45, 49 | 55, 41 |
| To the leader | 48, 68 | 72, 73 |
| Until the second replica starts its log write | 299, 342 | 509, 470 |
| That log write | 287, 315 | 327, 323 |
| Until the leader replies | 197, 247 | 732, 650 |
| To the mount, and until its reply | 85, 113 | 94, 85 |
| Until the next such request: a lookup, and for a create also `FLUSH` and `RELEASE` | 687, 842 | 207, 622 |
| Log writes, on all nodes | 3 | 6, 5 |

The guesses of timers, pacing and recalls of the caller's own leases were wrong: none appeared. There were two causes.

- **The lookup before each create went to a node**, unless the directory had been made or listed under a lease. In a
  directory that had, the last step took about 300 µs.
- **Wake-ups.** A create passes between threads about 15 times, and waking an idle core takes about 40 µs here. The estimate
  of the floor had left most of them out, and had assumed half the time for a log write.

## Changes

Calls/s from one process. Each row lacks one change.

| Build | create | rename | unlink | create, write, `fsync` | mkdir | directory move |
|---|---|---|---|---|---|---|
| Both changes | 1,094 | 1,135 | 1,249 | 545 | 647 | 648 |
| Without listing a directory after four absent names | 755 | 973 | 1,192 | 472 | 501 | 659 |
| Without busy polling | 891 | 910 | 993 | 453 | 560 | 592 |

Busy polling occupies a core for 1.5 ms after each request, so the mount does it only while half of the cores are idle. These
variants were tried before the listing was added:

| Variant | create | rename | unlink | Result |
|---|---|---|---|---|
| None | 613 | 868 | 986 | |
| The mount's event loop polls for 150 µs | 703 | 924 | 1,110 | Sleeps before the node replies |
| For 1.5 ms | 786 | 1,015 | 1,183 | Chosen |
| The FUSE thread polls too, by `O_NONBLOCK` | 844 | 934 | 1,315 | A second core for no clear gain |
| All event loops of all nodes poll too (two runs) | 1,125 | 1,404 | 1,707 | Not built: nodes are short of CPU at peak |
| Nodes write their logs on the event loop | 640 | 824 | 959 | No gain |

## `ls -l` of 500,000 entries

| Build | Seconds |
|---|---|
| Leases for one page at a time | 9.5, 9.5, 9.8 |
| Four partitions leased at once | 7.9, 9.0, 9.0 |
| And the files from before the split leased with their batch | 7.7, 6.0, 5.9 |

The guess had been that the one busy leader was the limit. The larger part was the files that were created before the split:
they are on another shard than their entries, and each took a lookup and a round trip. Of what remains, `ls` itself uses
3.7 s of CPU, mostly for the kernel's inodes and dentries, and it waits while the mount builds each reply.

## Sequential reads and writes

The reader's event loop was saturated: 20% in BLAKE3, and about 25% in the kernel's copy of each reply. With both on other
threads, three runs read 472, 879 and 1,024 MiB/s, against 556, 720 and 766. Notifications to the kernel can wait for such a
read, so they now get only half of those threads. Writes were left alone; they reach about 64% of what the disk
allows for three replicas.

## Open

- `fuser` reads requests only on threads of its own. Reading them on the event loop would save a hop without polling.
- A mkdir waits for two log writes in turn on a node. Probably its entries miss a write that has just started.
- `stat` of thousands of files from 16 processes is bound by the mount's one thread, which renews each name every 140 ms.
  Only a longer lease would change that, and a stopped mount would then delay writers for longer.
- Through mounts, the p99 of `eda`'s reads is 15 to 27 ms at 3,000 calls/s, against about 1.2 ms from the library at 10,000.
  It has not been broken down.

## Short polling on a busy host

Polling for 100 µs at any load, and letting the FUSE thread poll the device for 150 µs too, was tried and not kept. These are the ranges of three or six alternating runs of one process, on tmpfs
and four cores that other programs also used. Only writes in calls of 64 KiB and random writes can have gained, so repeat it on an idle machine.

| Polling | Sequential 4 KiB write, µs | Random, µs | Cached read, µs | 64 KiB writes, MB/s | Cold reads, MB/s | Create with 2 kB, µs |
|---|---|---|---|---|---|---|
| None | 34 to 47 | 70 to 103 | 1.0 to 1.7 | 169 to 260 | 408 to 470 | 1,482 to 1,713 |
| Event loop | 38 to 51 | 43 to 77 | 1.0 to 2.4 | 240 to 305 | 427 to 489 | 1,544 to 1,895 |
| Both threads | 38 to 48 | 49 to 86 | 0.9 to 1.0 | 230 to 292 | 412 to 434 | 1,449 to 1,943 |
