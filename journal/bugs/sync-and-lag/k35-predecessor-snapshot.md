# A predecessor passed on no snapshot

**Found by** reading, when predecessors were made to pass on entries (`restart-verification.md`), and reproduced in simulation. If only the
predecessor of a move had a write, and had trimmed it from its log, the shard had no leader until that write was given up.

**Cause.** Only leaders sent snapshots.

**Fix.** A predecessor sends one to a successor that has no leader and cannot continue its log. The successor then copies the remaining entries, and
can win the election. A voter gets none: it would discard its own log for a copy that no second node has.

**Cost.** None.

**Test.** `a_predecessor_that_has_trimmed_its_log_passes_on_a_snapshot`.
