# Event loops that work in cycles

## Problem

Five sites at 15,000 calls a second saturate 32 cores, and an operation costs more the lower the load is: 667 µs at 5,000 a second, and 367 µs at 13,000.
[The difference](local-calls.md) is socket writes, wake-ups and cold caches, which use up whatever time a loop has to spare. So a saving anywhere else
would mostly have become smaller batches.

## Where the time goes

Three sites with 6 shards on 7 saturated cores of a busy machine, at 6,250 calls a second each, in shares of all samples. No function of the product has 3%.

| Thread | % | Of which |
|---|---|---|
| Event loops | 50.5 | Local calls 20.5, and their parts on other shards 2.9. Applying entries 6.3. Row reads are 9.4 in all, and system calls 3.9 |
| Checkpoints and compaction | 18.7 | |
| Merge steps and the topology's worker | 13.1 | |
| Log and socket writers | 3.5 | |
| Clients and the WAN emulator | 14.1 | |

## Design

A loop with many pending calls holds its output until no task is runnable, writes once to each socket, and sleeps on a timer. Appends and log writes
then batch by themselves, because packets arrive once in a cycle.

| The interval could follow | Verdict |
|---|---|
| The loop's utilization | [Tried earlier](event-loops.md#the-tail-on-disk), with timers of 1 ms. It slowed four callers that wait for each reply by up to 19% |
| The rate of calls | Not built. Sixteen waiting callers have about the rate of the main load |
| **The pending calls** (chosen) | A call lasts about four cycles. With 25 µs for each pending call, a cycle is as long as the work of its calls, so waiting callers should lose nothing |

Long polls and [calls that queue for a lock or delegation](bugs/locks/cycles-delay-queued-calls.md) do not count, and a loop that is under 35% busy has no cycles: its calls wait for something else. While most cores of the machine are busy, each call adds 60 µs.
The cycles of 25 µs on other machines [cost a third of the throughput](bugs/locks/cycles-slow-waiting-callers.md) of 320 waiting callers, and were removed.

## Measurements

An idle 32-core machine ran one build with the three settings in turn, three times, with five sites of three nodes on tmpfs. The two factors were fixed in those runs; the
product chooses between them. Calls that queue for a lock still counted then.

    pandofs bench metadata --rate 13000 --duration 11 --directories 10000 --shared-entries 10000

| Interval for each call | CPU per operation, µs | Local p50, ms | Local p99, ms | Visibility p99, s |
|---|---|---|---|---|
| No cycles | 366, 367, 372 | 36, 20, 22 | 284, 89, 98 | 2.3, 0.88, 0.96 |
| 25 µs, up to 2 ms | 337, 330, 337 | 28, 23, 27 | 113, 74, 113 | 1.1, 0.73, 1.0 |
| 60 µs, up to 3 ms | 319, 310, 326 | 31, 28, 35 | 88, 76, 141 | 0.86, 0.91, 1.3 |

So cycles save 9% or 13% of the CPU, and add about 5 or 10 ms to the median. The runs are too short to include the steady cost of compaction.

| The same settings | 5,000 calls a second: µs; p99, ms | 16 processes on one mount, calls a second | 64 processes |
|---|---|---|---|
| No cycles | 666 to 681; 10 to 25 | 5,960 to 7,660 | 8,070 to 11,050 |
| 25 µs | 667 to 676; 11 to 12 | 6,650 to 7,500 | 8,680 to 10,490 |
| 60 µs | 657 to 667; 13 to 15 | 6,530 to 7,830 | 8,000 to 10,780 |

On one site of a busy machine, a prototype with 25 µs took a call from 1.7 to 0.9 socket writes, from 0.43 to 0.16 Raft packets, and from 0.30 to 0.10 log writes (one run).

## The client's copies

The client spent 12% of its time in `memmove`. The future of a call had 15 KB, because each wrapper held the one below twice, and each `async` function
above it copied it again. It is now boxed once, at the connection. The gain was not timed.

## What stands in the way

- At 5,000 calls a second, a loop has about five pending calls, as with 16 waiting callers. It has no cycles then, and an operation still costs 667 µs.
- Replies to different clients cannot share a write. In a site of 40 machines, two nodes rarely share one either, so only the wake-ups can be saved there.
- The rest of the profile is flat. Link-time optimization was [measured earlier](log-and-network-batching.md): thin gains nothing, and fat 3% to 6% for five minutes of linking.
