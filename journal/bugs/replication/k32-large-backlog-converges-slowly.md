# K32: a backlog of 10 million operations takes over 30 s to converge (open)

**Found by** `bench catch-up --backlog 10000000`, on 15 nodes that share one disk. Convergence took 159, 157 and 163 s
([F129](f129-catch-up-stalls-local-calls.md)).

**Cause.** The throughput of the merges. No call fails, and the trees are equal afterwards.

**Not fixed.** It needs faster merges, and this release has no speed work. [Merge speed](../../merge-speed.md) has the earlier attempts.

**Test.** `large_backlog_converges_slowly`, which is expected to fail.
