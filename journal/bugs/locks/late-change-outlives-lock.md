# A change that was on its way took effect under the next holder's lock

A known limit of the [fencing of jobs](../../lost-locks.md).

- **Symptom.** A job removed a file that the next holder had saved. Its host had been suspended with its clocks, or a node had kept the request in a queue.
- **Cause.** Only the client compared the time with the lease of the lock, before it sent the change.
- **Fix.** The request names the wall times of the node at which it is valid: from 1.5 s before its attempt until 3 s after the trusted 8 s of the lease. The transaction checks that.
  A refusal has the node's time. The client then corrects [its estimate of that clock](wrong-node-clock-starves-lock-holders.md), confirms its locks, and repeats the change under a new request id.
  The lower bound makes a node that is behind the estimate refuse too, so the clocks need not agree.
- **Not chosen.** Reading the rows of the locks in each transaction needs no clock. But it makes most changes under a lock transactions across shards, and a lock that a mount has granted itself has no row.
- **Cost.** One copy of each guarded request. If clocks differ by more than 1.5 s, a change can need a refusal and a renewal first. Neither was measured.
- **What remains.** It needs protocol 5. The check precedes the commit, during which the transaction holds its locks. A clock of a node that steps back by the length of the delay hides it.
- **Test.** `tests/cases/suspended_lock_holder_removes_guarded_file.py`, `a_change_that_a_node_serves_after_the_loss_has_no_effect`.
