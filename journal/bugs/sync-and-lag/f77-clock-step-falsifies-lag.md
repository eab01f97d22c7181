# A clock step falsified the lag and stopped collection

Found by a model tester.

**How it showed.** After a clock was corrected, a write of 70 s ago had a lag of 5 s, new writes had one of an hour, and
deleted data was not freed.

**Cause.** Ages were differences of hybrid timestamps, which stand still after a clock that was ahead is corrected.

**Fix.** Each node samples the commits of its replicas by its monotonic clock, and corrects the age from those. The release
of displaced content uses samples too.

Rejected on paper: advancing the hybrid clock with the monotonic one. Leaders observe lease ends and ceilings that are in the
future, so it would drift ahead without bound.

**Cost.** Two samples a second for each shard. They are in memory, which left [a gap](lag-is-understated-after-restart.md).

**Tests.** `clock_steps.rs` of the client; the cases `lag_is_understated_after_clock_correction`,
`clock_excursion_inflates_lag` and `clock_excursion_stops_collection`.
