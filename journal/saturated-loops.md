# A saturated event loop

## Problem

On five sites of 40 machines at 30,000 calls a second each, merges stopped for 50 s at two sites. Each had one node with the hottest shard and up
to 54% of stolen time. Its counters, beside those of an ordinary node:

| Per second | Saturated node | Ordinary node |
|---|---|---|
| Completed calls | 1,767 | 603 |
| Requests of clients | 2,516 | 605 |
| Restarts | 873 | 30 |
| Log writes | 13 | 229 |
| Calls in progress, at a time | 1,280 | 44 |

An event loop serves its tasks in order, so each message waited for all calls in progress, at each hop. Calls then took over a second, their clients repeated
them, and each repetition started a transaction that competed with the first for the lock of its session.

## Decisions

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| What is limited? | The calls that *start* in one turn, so that a turn takes about 15 ms, and only from 90% of utilization on. At least 32 start. | The calls in progress. Those that wait for a merge, a lease or a shard without a leader would use up the limit, and block all others. |
| A repeated request | It waits for the running transaction, skips admission, and extends that transaction's timeout. | Refusing it. The client would send it again at once. |
| Followers | After 200 ms with unapplied entries, their slice can last 50 ms and visits each shard repeatedly. One limit on memory holds for the whole loop. | Applying everything above a number of bytes. A restart would then replay its log in one turn. |
| The leadership of the saturated node | It stays. | Moving it sooner. 38 of the 40 nodes lead a shard, and the median loop was running or waiting for a processor for 71% of the time. |

Before, followers got at most 1 MiB and 10 ms in every second turn, and each shard could hold 64 MiB. That was found by reading, and only unit tests show the change.

## The length of a turn

The first version started 2 ms of calls in each turn. These are three alternating runs on an idle 32-core machine, with five sites on tmpfs and more load than it can take:
`metadata --rate 19000 --duration 50 --directories 20000 --shared-entries 30000`. All were verified, and no call failed.

| | Completed per second | Visibility p99, s | CPU, µs | A merge, ms | Its wait for topology locks, ms | A transaction, ms |
|---|---|---|---|---|---|---|
| No queue | 14,430; 15,430; 15,900 | 5.6; 4.5; 4.8 | 372; 335; 329 | 921 to 958 | 532 to 570 | 98 to 110 |
| 2 ms of calls in a turn | 13,040; 12,980; 13,460 | 1.3; 1.6; 2.2 | 381; 386; 372 | 227 to 249 | 71 to 87 | 41 to 43 |

So the waits of merges for locks are mostly the queues of saturated loops, and calls hold their locks for a number of turns, not for their own work. Restarts were
under 1% of the calls in all runs. But short turns make batches small, and 15% of the throughput is too much: a site would be overloaded sooner.
So the queue now limits only turns of over 15 ms. **That form was not measured on the idle machine.** Giving priority to starving calls delayed a merge by 0 to 7 ms on average, and
fewer than one call a second needed it.

## What stands in the way

- A site that is offered more than it can take still completes a quarter less in some seconds than in others. No second was without calls.
- The calls that timed out without a fault, 1 to 4 in millions, did not recur in these runs with either build. [Starvation by merges](bugs/merges/catch-up-starves-rename.md)
  fits them, because they appeared when merges took a second and followed each other without a gap. That is not shown.
- [`failover_under_load`](bugs/replication/k30-slow-failover-under-load.md) still fails: 6.7 s with the first version, and 6.1 s without it, on a busy machine.
