# F129: a large catch-up stalled and failed local writes

**Found by** a model tester, with `bench catch-up --backlog 10000000` on 15 nodes that share one disk: up to 14,996 local calls failed.

**Cause.** Nothing gave local calls priority at the disk. Each stream logged its whole window of 8 MiB on arrival, and merges ran back to
back, until the node's limits on unapplied and dirty bytes were reached. Only local calls waited at those limits.

**Fix.** An event loop has at most 1 MiB of received batches in its log, and they wait for an overdue checkpoint. A backlog's merges
pause after a slow commit or while a checkpoint is overdue, and their cuts shrink. Each wait is bounded, so local load cannot stop a
catch-up. The pauses do not count as slow merges, which would lower the limit on local calls.

**Measured** once each, on three sites and four cores, with a backlog of 2 million and 300 calls/s per site. From the heal on, a preloaded
library limited the synchronous writes of all nodes together to 80 MiB/s.

| Build | Failed calls | Local p50 | Local p99 | Convergence |
|---|---|---|---|---|
| Before (release) | 308 | 1.2 s | 10.3 s | 112 s |
| After (debug) | 0 | 0.23 s | 1.7 s | 119 s |

The full command, in three alternating runs on an otherwise idle machine with 32 cores and one disk:

| Build | Failed calls | Local p99, s | Convergence, s |
|---|---|---|---|
| Before | 98,523, 92,672 and 375,079 | 47, 43 and 40 | 169, 158 and 152 |
| After | 0, 0 and 0 | 2.0, 1.5 and 2.9 | 159, 157 and 163 |

**Cost.** A catch-up can be slower when the disks are the limit, although these runs do not show it.

**Test.** `a_catch_up_yields_slow_disks_to_local_calls`.
