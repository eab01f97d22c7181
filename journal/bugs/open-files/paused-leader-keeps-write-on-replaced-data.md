# A write during a failover stays on a replaced version whose data is missing

Found by a model tester.

- **Symptom.** As in `overwrite_waits_for_replaced_data.py`, with the leader paused during the write. After it resumes, `fsync`, reads on that mount
  and `close` give `EIO`, and the write is dropped (C6, C26).
- **Cause.** `follow_replaced_remote_base` treats a timeout of 0.5 s as the absence of a successor. It never asks again once the file has an edit.
- **Suggested fix.** Wait for the answer through a failover, or record the timeout and ask again before the flush.
- **Test.** `tests/cases/paused_leader_keeps_write_on_replaced_data.py`, an expected failure.
