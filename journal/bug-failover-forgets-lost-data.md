# A new topology leader forgets reported data loss (open)

Found by a model tester, as a gap in the fix of F76.

**How it shows.** After a rolling restart, `status`, `sync` and `incomplete list` miss a file that no site holds, until the new
leader has audited all files. That took 6 s more in the case.

**Cause.** The result of the audit is only in the leader's memory.

**Not fixed.** Nothing was tried. It needs a stored row with the result.

**Test.** `failover_forgets_lost_data`, an expected failure.
