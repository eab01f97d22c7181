# An append through AIO delays the other changes of its mount by 2 s (open)

Found by trying a model tester's lead that such appends are split.

- **Symptom.** No record was torn, of 12,747 through AIO and 1,407 through io_uring, with 200 kB each on two mounts. But `mkdir` took 2 s beside AIO.
- **Cause.** A commit [waits until the writer's `syscw` advances](bug-k1-append-is-split.md), which neither interface does.
- **Why it is open.** No fix was built. A shorter timeout would let a slow writer's append be split, which is worse.
- **Test.** `tests/cases/asynchronous_append_stalls_mkdir.py` fails. `asynchronous_append_is_split.py` checks only the records, and passes.
