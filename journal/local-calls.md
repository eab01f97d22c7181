# Where the time of a local call goes

## Problem

Five sites of three nodes on 32 cores should complete 20,000 calls a second each, and have a p99 of 10 ms at 5,000. **Both targets are missed.**
The cause of the tail on disk had been [unknown](event-loops.md#the-tail-on-disk).

## Method

A build with timestamps at each stage of a commit, and with switches, ran `bench metadata --directories 10000 --shared-entries 5000` for 7 to
10 s on otherwise idle virtual machines with 32 processors and one disk. **Each figure is a single run**, and the tables are from different
machines. Equal runs on disk had p99s of 54 and 82 ms, so only the medians and the figures on tmpfs can show a change.

## The stages of a commit

At 5,000 calls a second, with the log thread but without the other changes below. These are means in µs, for each batch or packet.

| Stage | tmpfs | Disk |
|---|---|---|
| The oldest proposal waits for its append | 671 | 1,925 |
| A packet reaches the handler of its receiver, each way | 354 | 495 |
| The oldest record waits for its log write | 328 | 789 |
| The writing thread wakes | 96 | 97 |
| The write | 22 | 1,054 |
| The event loop sees its end | 89 | 187 |
| A whole commit on one shard | 2,399 | 6,688 |
| On several shards | 3,224 | 8,771 |

Under 0.5% of all calls took over 8 ms because of a merge's lock. Nearly all slow calls were slow in their commit.

**A third of the peak rate keeps the event loops 70% to 90% busy.** An operation costs them 440 to 510 µs there, and 150 to 180 at saturation. The
difference is system calls and wake-ups for small batches: 3.6 to 5 socket writes per call against 0.3, and code that runs with cold caches.
So utilization does not tell how much room a loop has, and the pacing that it controlled was fully on.

**Limit.** Each log is written without pause, so a commit on this disk needs the rest of one write, a whole write and two packets: about 2.8 ms.
With one append in flight it first waits for half of the previous commit. The median is 5 to 6 ms, so about twice the limit.

## Changes

| Variant at 5,000/s | p50 / p99 on tmpfs, ms | On disk | CPU per operation on disk, µs |
|---|---|---|---|
| Only the log thread | 3.4 / 13.4 | 7.4 / 54, 6.6 / 82 | 704, 707 |
| **No pacing of appends and log writes, and no socket writer** (kept) | | 6.0 / 48 | 680 |
| Also two appends in flight on a busy loop | 2.3 / 10.2 | 6.9 / 64 | 674 |
| Also no yield before a turn, and a flush at the end of each log write | 2.3 / 11.1 | 9.5 / 52, on a contended host | 667 |
| Also a flush for each packet | | 6.1 / 44 | 687 |
| The fourth row with 8 appends in flight | | 5.6 / 58 | 700 |
| The fourth row with both followers served at once | | 5.2 / 51 | 699 |
| The fourth row with merges every 120 ms | | 4.8 / 37 | 676 |
| The fourth row with slices of 0.5 ms, and workers from 4 KiB | | 5.8 / 57 | 716 |
| The fourth row without `MSG_PEEK` | | 5.9 / 51 | 689 |
| All kept changes, on another machine | 2.5 / 12.7 | 6.0 / 102 | 672 |

A timer of the event loop has steps of 1 ms, so pacing added up to 2 ms at each of three places. It is deleted. The socket writer now starts at 95%
utilization, not 70%. **Neither was measured on machines with two cores**, where one append in flight remains the bound on messages.
The flushes outside turns also slowed a serial caller, from 1,094 to 946 calls a second. Merges every 100 ms gained nothing on the second machine.

These changes were not timed by themselves:

| Change | Evidence |
|---|---|
| The log has its own thread, and reuses one aligned buffer | Page faults for the two buffers of each write were 3% of all samples on a saturated machine |
| Followers apply entries in slices of 0.2 to 10 ms | Applying entries had 20% to 48% of the samples in turns over 2 ms. One shard's part of a merge is still applied in one turn |
| A snapshot of a whole table is freed on another thread | Closing one made the loop wait 116 times for the discard of a deleted run, 91 ms in all |
| The shards of a node share the log reads for a follower that returns | With two outages of 8 s at 5,000/s, the node that stayed up read 181 MB from its disk instead of 288 MB |

## The tail on disk

In the slowest periods, **one event loop of a site runs slowly for 100 to 300 ms**. A pass over its tasks takes 20 to 70 ms, although hardly any turn
exceeds 5 ms. No log write exceeded 7 ms then, most periods had no checkpoint, and the other two loops were prompt. A trace of context switches,
on another machine, found no loop that waited for the disk in the steady state. On tmpfs the p99.9 is only 17 to 51 ms.

The probable cause is the disk's interrupts. Machines of this kind have one queue, whose interrupts all go to one processor, and 15 logs cause
about 10,000 writes a second, of up to three requests each. A loop that is 80% busy falls behind on that processor, and then never sleeps, so it is
not moved at a wake-up. In long turns, `_raw_spin_unlock_irqrestore` had 24% to 29% of the samples on disk, and 10% on tmpfs.
**This is not confirmed.** The test is to start the cluster with `taskset`, without the processor that `/proc/interrupts` lists for the disk.

## Saturation

Of 20,000 or 22,000 offered, the sites completed 16,600 to 17,500 a second on one machine, whatever the switches, and 14,600 to 15,700 with the kept changes on
another. Whether the machines or the builds differ is not known. Two of each site's three loops are over 90% busy, and the machine 80%.

**Limit.** 15 loops allow 150 µs for each of 100,000 operations a second, and an operation takes 150 to 180. But 13 shards give two nodes five leaderships, so the
third is only 70% busy. No other placement helps: the topology shard costs its loop about as much as one data shard.

| Share of a saturated event loop, two sites | % |
|---|---|
| The checks, plan and writes of a call | 27 |
| Its session, locks, messages and commit | 19 |
| Connections, with the requests of other coordinators | 21 |
| Applying entries | 16 |
| Merges, streams, Raft and the rest | 17 |

No function of the product has 3%. Clearing pages has 10%, but only while a new process grows: over 36 s, the resident set of a node never fell.

## A serial caller

One call after another takes 0.91 ms on disk, with the library and one site. It causes 11 switches to an event loop and 5 to a log thread, and 1 ms
of CPU on the three nodes. The profile is flat there too. Two log writes in flight were not built: they help only calls on several shards, and recovery
could no longer take a frame after a torn one as proof of damage.

## Failover

| Load | Fault | Result |
|---|---|---|
| Two sites at 5,000/s on four busy cores, two runs | The topology leader and later a data leader are killed for 8 s | No failed call. New leaders after 0.2 to 0.5 s, and no second below 3,000 calls. The worst second had a p99.9 of 1.1 s in one run. In the other it had 2.8 s, 6 to 8 s after the kill |
| Five sites at 12,000/s, one run | The same, for 5 s | No failed call. After the first fault, 9,000 to 12,000/s and a p99.9 of up to 1.8 s. **When the second node returned, the slowest site fell below 2,000/s for the last 5 s**, and calls took 6 s |

That collapse was not reproduced, and its logs were not kept. It began within a second of the restart, when each shard read the whole log for the returning
node from the shared disk. The shared reads were built for that reason, but the run was not repeated with them.

## What stands in the way

- Fewer messages need a protocol change. On 40 nodes, transactions cause 3.0 of a call's 4.9 messages. Preparing a guessed write without a lock round
  would save an estimated 6% of them.
- Profile-guided optimization suits a flat profile. In a trial it saved 14% of the benchmark client's CPU and none of the nodes'. But `dev down` kills the nodes, so
  they had written no profile. Stop them with SIGTERM to repeat it.
