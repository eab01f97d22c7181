# The purge of path changes was applied before an earlier merge

Found by the simulator, in one of 200 seeds after an unrelated change of the schedule. The cause was then found by reading.

- **Symptom.** A snapshot had a `PathChange` row that the commits, in the order of their timestamps, had deleted. No user could see that: the row was
  stable, and the next purge deleted it again.
- **Cause.** A merge can rewrite the check state of a stored row. The purge takes no lock, so it could get a later timestamp than a prepared merge, and still
  be applied first.
- **Fix.** The purge waits for a job that can have its timestamp. Locking each row would make merges wait for the purge, and restart local moves.
- **Test.** The replay of the simulator, in `crates/simulator/src/replay.rs`. No test forces this order.
