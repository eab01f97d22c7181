# The truncation of a running client expired, and `close` gave `EIO`

Found by reading, and by seed 1190 of the simulator.

- **Symptom.** After slow disks, a lost quorum or, in that seed, a clock step at another site, another client saved first. The `O_TRUNC` was undone, and `close` gave `EIO`.
- **Cause.** A truncation mark expired by its age, whether or not its client was running. Nothing recorded the expiry, so a new leader could
  not start the timeout again.
- **Fix.** A mark has a holder, which renews a lease in the leader's memory, as for locks, also during a commit. Each leader starts the
  10 s again. The first writer that finds the lease ended deletes the mark. Another client's commit applies the truncation only if the node
  has heard from the holder, and otherwise waits for a renewal or the expiry. A client that discards its edits releases the mark.
- **Cost.** A protocol change, and up to one read a second for each marked file, after four in the first. The mark of a dead client can
  delay writers for the first 10 s of a new leader.
- **Test.** `a_clock_step_does_not_expire_a_truncation`, `a_truncation_outlasts_a_lost_quorum`, `a_new_leader_does_not_apply_the_truncations_of_a_stopped_client`;
  `tests/cases/clock_excursion_keeps_abandoned_truncation.py`, from a model tester, in which the mark of a dead client did not expire.
