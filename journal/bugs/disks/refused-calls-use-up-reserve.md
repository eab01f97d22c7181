# With a node down, refused calls used up the reserve

- **Found by** a model tester.
- **Symptom.** Jobs repeated a create that gave `ENOSPC`. After about 110 s a disk had no byte left, and deletions timed out.
- **Cause.** Each refusal is a log entry. A node kept 256 MiB of log for an absent replica, and 128 MiB between checkpoints. The reserve is at most 256 MiB.
- **Fix.** Below the reserve, both limits are divided by 32.
- **Cost.** Such a node writes more checkpoints, and a returning replica needs a snapshot sooner.
- **Test.** `log_for_an_absent_replica_does_not_use_up_the_reserve`. The case `refused_calls_use_up_reserve` shows the bug only on a machine that refuses over 1,000 calls a second.
