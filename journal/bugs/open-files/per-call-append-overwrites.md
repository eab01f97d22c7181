# `RWF_APPEND` overwrote the appends of other mounts

Found by a model tester.

- **Symptom.** Several percent of the appends by `pwritev2`, AIO and io_uring were lost. After an unsaved truncation, one left zeros before its line.
- **Cause.** The mount decided whether the flag mattered before it had the delegation. It took `io_submit` for a call without flags.
  It did not record the size before a misplaced append, which a size update can have given the kernel, and accepted any write beyond the end.
- **Fix.** The decision follows the grant. The flags of `io_submit` are read from its control blocks. A write with unknown flags is compared with every size
  that the kernel can have had. Through an `O_APPEND` handle, one at an offset that the kernel never had as its size is an overwrite.
- **Cost.** More writes with unknown flags fail once with `EINTR`. Not measured.
- **Test.** `tests/cases/pwritev2_append_overwrites_next_holder.py`, `tests/cases/aio_append_overwrites_other_mount.py`, `tests/cases/uring_append_overwrites_append_of_own_mount.py`, `tests/cases/per_call_append_misses_unsaved_truncation.py`, `tests/cases/uring_overwrite_becomes_append.py`.
