# The disk faults of the promise checker did not reach the Raft log

- **Found by** a model tester. It is a bug of a test.
- **Symptom.** With syncs of 2.5 s on all nodes, `mkdir` took at most 0.5 s.
- **Cause.** `slow_disk.c` delayed `fsync` and `fdatasync`. The log is written through an `O_DSYNC` descriptor, so earlier runs tested only file data and checkpoints.
- **Fix.** The mock also delays `pwrite64` on such a descriptor. The tester's `mkdir` then took 11 s.
