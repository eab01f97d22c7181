# Waiters on the mount of a lock's holder got it in any order

Found by a model tester.

- **Symptom.** Four waiters that had arrived 0.2 s apart got a lock in the reverse order.
- **Cause.** While a lock of its own mount conflicted, a waiter was in no queue.
- **Fix.** It queues at the leader, as a stranger to its mount's locks, so that it reserves no range before its turn. A mount that grants locks by itself applies the
  same order to its own waiters, and a new blocking call queues behind them. The waiters of a mount do not keep that mount from granting locks by itself.
- **Cost.** Each such waiter polls the leader. Until the nodes are upgraded, it can keep its mount from granting locks by itself.
- **Test.** `tests/cases/later_lock_waiter_overtakes_earlier.py`.
