# One node with a wrong clock starved the jobs that held locks

Found by a model tester. It came with [an earlier fix](late-change-outlives-lock.md), and was in no release.

- **Symptom.** One node of three was 60 s ahead. 16 jobs with 300 locks each waited up to 23.7 s for a change, and some got `EIO`.
- **Cause.** A mount had one estimate for the clocks of all nodes, which the nodes refused in turn. Each refusal voided the leases of all locks.
  A job renewed its locks one by one, began again after each refusal, and never checked its deadline.
- **Fix.** Each node has its own estimate. A refusal voids the leases only if no other call has corrected that estimate.
  A job renews 32 locks at a time, and fails after one round that has started after its deadline.
- **Cost.** A mount whose own clock is wrong renews its locks once for each node.
- **Test.** `tests/cases/wrong_node_clock_starves_lock_holders.py`. No test reaches the deadline.
