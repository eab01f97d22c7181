# The lock waiters of a mount delayed all its other calls

Suspected by a model tester, and reproduced in a simulation.

- **Symptom.** With 5,000 waiters for one lock, their client needed 23 s to create 20 files.
- **Cause.** Each waiter keeps a call open at the leader. Together they held all 4,096 permits for the calls of the client.
- **Fix.** Waits for locks have 4,096 permits of their own.
- **What remains.** Further waiters wait for such a permit, so they can lose their position in the leader's queue.
- **Test.** `lock_waiters_do_not_delay_other_calls`.
