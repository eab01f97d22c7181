# A restart after a clock correction shortened the lag

Found by a model tester.

**Symptom.** A write of 35 s ago had a lag of 5 s, after a clock was set back and all nodes had restarted.

**Cause.** Only samples in memory told how long the timestamps had stood still.

**Fix.** While operations are in the lag, a leader stores how far its timestamps are ahead of its wall clock. The first attempt always added that lead to
the age, which overstated the lag after a failover, and failed a test of F77. A node that was running at the write now measures against its wall clock.

**Cost.** A log entry for each step. After such a restart the lag can be too high by up to the step. No clock measures the time in which all replicas are down, so a step in that
time can hide that downtime from the lag, once the wall clock has caught up.

**Test.** `the_lag_covers_a_write_after_a_clock_is_set_back_and_all_nodes_restart`; the case `lag_is_understated_after_restart`.
