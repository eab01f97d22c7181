# Nodes that poll for a serial caller

## Problem

A tool waits for one durable round after another, of about 0.9 ms each. Much of that is wake-ups. [An earlier trial](mount-latency.md) gained 40% when
all event loops polled, and was dropped because nodes are short of CPU at the peak.

## Options

| A node polls | Verdict |
|---|---|
| Whenever its machine has idle cores | Not built. Any light load would occupy two cores of each node |
| When it sees one call at a time | Not built. A follower sees only appends, and a leader only the calls of its own shards |
| **When a mount asks for it** (chosen) | The mount already knows when one thread makes call after call |

The mount puts a hint frame before each request. Its receiver polls for 1.5 ms, if half of its cores are idle, and meanwhile sends hints with its own requests.
Each hop lowers a count, so that a leader and a follower cannot keep each other polling. The log thread polls for its next write for as long as its loop does.

## Measurements

An idle 32-core machine ran one build with the three settings in turn, three times, with one site on one virtual disk. One Python process repeated each call
through a mount for 1 s. Calls a second:

| Who polls | `symlink` | `mkdir` | Create, write 100 bytes, close |
|---|---|---|---|
| The mount | 978, 994, 1,116 | 552, 602, 687 | 497, 604, 516 |
| The nodes' event loops too | 827, 1,066, 595 | 741, 854, 809 | 476, 542, 495 |
| **And their log threads** (kept) | 1,313, 1,211, 1,224 | 950, 1,022, 873 | 651, 798, 681 |

By the medians, that is 23%, 58% and 32% more. The guess had been that the loops give most of the gain. Alone they gained only for `mkdir`, which has more hops.
Perhaps the kernel wakes a sleeping log thread on the core of its polling loop; that was not traced.

## What stands in the way

A round still takes 0.8 ms, and the target is 0.5 ms. The remainder was not broken down again. Earlier, the log write took 0.3 ms of it, because two replicas share the disk.
Chunk writes and library clients send no hints.
