# The rate decays under sustained load (open)

**Found by** a benchmark of 60 s. At 15,000 calls a second at each of five sites, the rate of 0.4.0 falls and its latency rises. 0.3.0 held that rate.

**Cause.** Compaction rewrote retained history, and large cuts became installed runs without a backlog. Both take processor time from a machine that has none left.

**Partial fix.** A collection merges only the oldest runs, and a step becomes a run only while merges write far more than local calls. That saves 4% of the CPU. The rate
still decays, because history has a steady cost and merges wait for locks. [The design entry](../../sustained-load.md) has the figures.

**Cost.** The nodes store 32% more after such a load, because replaced rows stay until their history expires.

**Tests.** `sliding_retention_rewrites_each_history_row_rarely` in `storage/tests/history.rs` writes 99 MB, and 294 MB without the fix. `store/src/merge/run_threshold.rs` tests the ratio.
