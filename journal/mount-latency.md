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

## The figures of 0.1.0

They are from commit `51b55e4` on that machine, with Linux 6.18. *Before* is `7390ede`, which has no cache. *Durable* CephFS 16 has
`mds_early_reply=false`. Default CephFS and GlusterFS 10 had made nothing durable when a call returned.

### Single calls

These come from a POSIX benchmark that is not in this repository. Its processes share one mount, repeat one call for 0.7 s,
and check the results. The phases are bursts on a nearly empty file system.

Calls/s. The targets are 5 times durable CephFS, and twice the better of the other two.

| Phase | PandoFS | Before | CephFS, durable | CephFS | GlusterFS | To durable | To the better |
|---|---|---|---|---|---|---|---|
| create, 1 process | 1,009 (916 to 1,096) | 654 | 256 | 958 | 355 | 3.9 | 1.1 |
| rename, 1 process | 1,088 (987 to 1,171) | 635 | 238 | 902 | 351 | 4.6 | 1.2 |
| unlink, 1 process | 1,174 (1,118 to 1,338) | 756 | 251 | 1,134 | 747 | 4.7 | 1.0 |
| create, write 4 KiB, `fsync`, 1 process | 568 (442 to 576) | 393 | 106 | 140 | 161 | **5.4** | **3.5** |
| mkdir, 1 process | 630 (623 to 644) | 501 | 262 | 1,132 | 517 | 2.4 | 0.6 |
| directory move, 1 process | 623 (596 to 661) | 299 | 223 | 213 | 397 | 2.8 | 1.6 |
| create, 16 in own directories | 8,894 (7,587 to 9,427) | 7,413 | 1,807 | 2,628 | 1,554 | 4.9 | **3.4** |
| rename, 16 in own directories | 8,441 (8,030 to 9,184) | 6,443 | 1,589 | 2,606 | 1,419 | **5.3** | **3.2** |
| unlink, 16 in own directories | 10,452 (9,255 to 10,658) | 7,964 | 1,664 | 3,218 | 3,529 | **6.3** | **3.0** |
| create, write 4 KiB, `fsync`, 16 in own directories | 4,345 (2,943 to 4,451) | 3,593 | 799 | 933 | 826 | **5.4** | **4.7** |
| mkdir, 16 in own directories | 6,431 (5,871 to 6,550) | 5,095 | 1,601 | 3,066 | 2,292 | 4.0 | **2.1** |
| directory move, 16 in own directories | 593 (533 to 651) | 331 | 202 | 496 | 365 | 2.9 | 1.2 |
| create, 16 in one directory | 1,043 (964 to 1,087) | 680 | 241 | 1,031 | 341 | 4.3 | 1.0 |
| rename, 16 in one directory | 782 (763 to 832) | 536 | 210 | 757 | 308 | 3.7 | 1.0 |
| unlink, 16 in one directory | 871 (851 to 988) | 679 | 225 | 966 | 654 | 3.9 | 0.9 |
| create, write 4 KiB, `fsync`, 16 in one directory | 734 (728 to 884) | 554 | 167 | 539 | 286 | 4.4 | 1.4 |
| mkdir, 16 in one directory | 479 (462 to 533) | 531 | 238 | 848 | 465 | 2.0 | 0.6 |
| directory move, 16 in one directory | 529 (528 to 615) | 330 | 238 | 646 | 333 | 2.2 | 0.8 |

One process makes one call at a time, and the kernel serializes the changes to one directory and all directory moves. So
only the rows with own directories measure more than latency. A create takes 1.0 ms, and twice default CephFS would be
0.52 ms. The log write takes about 0.3 ms. Much of the rest is waking threads, at about 40 µs each on this machine: see
[the breakdown](#where-the-time-went). A mkdir or directory move also spans shards.

The target for reads is twice the better peer, or 70% of ext4 on the same disk.

| Phase | PandoFS | Before | ext4 | CephFS | GlusterFS | To the better | Of ext4 |
|---|---|---|---|---|---|---|---|
| stat, 1 process | 409,311 (373,611 to 434,642) | 1,363 | 613,156 | 3,395 | 622,852 | 0.7 | 67% |
| stat, 16 in own directories | 2,110,101 (1,923,895 to 2,521,805) | 14,280 | 10,078,807 | 9,966 | 8,485,933 | 0.2 | 21% |
| stat, 16 in one directory | 6,656,387 (6,635,917 to 7,004,724) | 12,162 | 9,760,632 | 10,278 | 8,081,936 | 0.8 | 68% |
| listing, entries/s | 172,122 (104,726 to 188,317) | 337,584 | 2,594,519 | 56,185 | 23,553 | **3.1** | 7% |
| sequential write, MiB/s | 459 (447 to 498) | 340 | 2,301 | 292 | 259 | 1.6 | 20% |
| sequential read, MiB/s | 1,076 (537 to 1,190) | 464 | 3,440 | 349 | 336 | **3.1** | 31% |

- `stat` cycles over the files just created, at most 5,000 on ext4. The kernel keeps their attributes for 140 ms, and the one
  thread of the mount then renews each. GlusterFS keeps them for 1 s, without invalidation.
- The listing, through a second mount, has the entries that each system created in 4 s: 1,400 to 4,500, and 20,000 on ext4.
  It is slower than before, probably because it leases the attributes of its first entries.
- The sequential file has 1 GiB, and is read through the second mount. Three replicas share the disk, which limits writes
  to about 720 MiB/s.

### A directory of 500,000 entries

    pandofs bench large-directory --cluster DIR --entries 500000 --rate 100 --duration 1
    cd DIR/mounts/austin-1/bench-*/large-0

| Command | Seconds | Target |
|---|---|---|
| `ls -f` | **0.31** (0.30 to 0.32) | 0.5 |
| `ls -l` | 6.1 (5.6 to 8.0) | 5 |

`ls -l` itself uses 3.9 s of CPU, mostly in the kernel. For the rest it waits for the mount's replies.

### Many mounts

    scripts/bench-scale DIR caching 4000 10000

Library clients with a mount's cache, each with its own connections, share 10,000 `eda` calls a second on commit `02a789d`.
All runs held that rate, and no call failed. The p99 is the median and range of twelve one-second intervals.

| Clients | p99, ms | Server CPU per call, µs |
|---|---|---|
| 16, caching | 6.0 (5.6 to 12.6) | 450 (444 to 456) |
| 4,000, caching | 8.0 (5.6 to 12.1) | 477 (464 to 478) |
| 4,000, not caching | 6.3 (6.0 to 108) | 471 (466 to 474) |

At this rate each of the 4,000 is lightly used, and so [holds no lease](../docs/client-library.md#caching). A busy mount sends 17
polls a second to each shard that it reads; thousands of those were not measured.
