# An append through AIO or io_uring delayed the other changes of its mount by 2 s

Found by trying a model tester's lead that such appends are split.

- **Symptom.** No record was torn, with 200 kB each on two mounts. But `mkdir` took up to 4 s beside either interface.
- **Cause.** A commit [waits until the writer's `syscw` advances](k1-append-is-split.md), which neither interface does.
- **Fix.** The mount reads the length of an `io_submit` from its requests, and so knows the last part. A worker of io_uring has finished once
  `/proc/TID/wchan` shows that it waits for work. A shorter timeout would let a slow writer's append be split, which is worse.
- **Limits.** The wait remains for a worker that is never idle, and for an `io_submit` that has over 64 requests or writes to several descriptors. It can [repeat for a minute](batched-appends-stall-commits.md).
- **Cost.** One more read of `/proc` for an append that may continue.
- **Test.** `asynchronous_append_stalls_mkdir` and `ring_append_stalls_mkdir` in `tests/cases`.
