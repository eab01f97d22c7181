# Calls beyond 4,096 failed instead of waiting

Found by a model tester.

- **Symptom.** Most of 30,000 concurrent `write_file` calls failed with `Unavailable` on a healthy site.
- **Cause.** The wait for one of the client's 4,096 permits counted toward the timeout of the call.
- **Fix.** While a call waits for a permit, each response from a node restarts its timeout.
- **Cost.** None.
- **Tests.** `queued_calls_wait_while_nodes_respond`; `tests/cases/write_file_burst_fails.py`, which depends on the machine's speed.
