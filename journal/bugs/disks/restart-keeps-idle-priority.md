# A node that restarted itself kept the idle priority

Found by a model tester.

- **Symptom.** After a compaction had found a damaged table, all threads of the new process had `SCHED_IDLE`.
- **Cause.** `exec` ran on the thread that had found the damage, and the process inherits its policy and nice value.
- **Fix.** A thread that the node starts at the beginning makes the call.
- **Cost.** One idle thread.
- **Test.** `tests/cases/restarted_node_keeps_idle_priority.py`.
