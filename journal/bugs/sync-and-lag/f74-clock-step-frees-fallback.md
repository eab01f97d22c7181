# A clock step freed the last replicated content

Found by a model tester.

**How it showed.** After the origin's clock jumped by two hours, its loss left a synchronized file empty.

**Cause.** The retention times were measured in the origin's timestamps.

**Fix.** The topology leader samples its positions by its monotonic clock, for each origin while that is reachable, and
measures both retention times in those samples.

**Cost.** After a catch-up or a change of the topology leader, displaced content stays until the whole backlog has arrived.

**Tests.** The tests of `store/src/attachment/release.rs`; the case `clock_step_frees_fallback`.
