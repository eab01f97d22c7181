# Creates beside large writes

## Problem

In `bench data`, the p99 of creates beside large writes was seconds, and 2 ms without them. The creates and the streams share their clients, and
[a change waits for the earlier writes of its client](write-order.md). A stream kept 48 MiB in flight, so each create waited for that queue, and
often first for the commit of an earlier create. At 400 MB/s, the queues of two clients take 250 ms.

The flush also needs new pages of the extent tree, which waited for room in the same budget as the streams.

## Options

| Option | Verdict |
|---|---|
| Do not order a change after a stream | Not tried. It weakens the write order. |
| A smaller fixed queue | Not tried. A disk with group commits needs a deep queue, also when nothing waits for it. |
| A queue that is short only while changes wait for it | Chosen. It starts at 2 MiB, and grows until uploads take twice as long as the fastest one. |

Pages also got room of their own. That is in both rows below, and was not measured by itself.

`bench data --threads 2 --duration 8 --max-mib 1500` on one site on tmpfs, in three alternating runs. This is a debug build on four cores of a busy machine.

| Queue | p99 of creates, ms | p99 without the writes, ms | Written, MB/s |
|---|---|---|---|
| 48 MiB | 575, 339, 424 | 2.5, 2.8, 2.8 | 405, 415, 396 |
| Short | 40, 40, 48 | 2.2, 2.2, 2.4 | 405, 413, 393 |

## Open points

- The target of 20 ms is not reached in these runs. The throughput on a real disk beside creates was not measured.
- The first change after a pause of 2 s still waits for the long queue.
- A client hashes its chunks on its event loop, which also serves the creates.
