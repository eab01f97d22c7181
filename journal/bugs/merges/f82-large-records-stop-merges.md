# F82: `chmod -R` of files with large extended attributes stopped all merges

**Found by** a model tester. After `chmod -R` of 1,000 files with 130 KB of extended attributes each, the other sites repeated one
merge for ever, and `status` advised checking the bandwidth.

**Cause.** A cut was sized by its operations, and never below 32 KiB, but each operation rewrites a whole record. All writes of a step
were one log entry, which is refused above 48 MiB. A step's messages had the same fault at 64 MiB, and its duration at 60 s (10 s if
another shard was idle meanwhile).

**Fix.**
- Writes and locks are staged, and messages sent, in parts of 1 MiB.
- Cuts are also sized by their writes, 4 MiB for each shard. A merge that has read 16 MiB of records gives up, and a failed cut is
  halved down to one transaction. Parts alone would have let one cut hold gigabytes in memory.
- The timeout of a step counts only the time without progress, and each poll renews the job's locks.
- `status` reports jobs that have failed for 5 s, with the shard and the cause.

**Cost.** Smaller cuts when records are large. The messages between the nodes of a site changed.

**What remains.** A replica applies the writes of a job without yielding. See F84.

**Tests.** `large_records_stop_merges`, and the last three tests of `store/tests/ledger/merge_steps.rs`.
