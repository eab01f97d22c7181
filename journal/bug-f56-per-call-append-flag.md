# `RWF_APPEND` overwrote another mount's append

Found by a model tester.

- **Symptom.** Of two lines that two mounts appended with `pwritev2`, only the second remained.
- **Cause.** FUSE does not pass the flag, so the request equals a `pwrite` at the cached size.
- **Fix.** For a write at the end of the file, the mount reads the flags from `/proc/TID/syscall`. To spare ordinary writes,
  it does not if the write continues a plain write of its handle, or is the first after `O_TRUNC` or `O_EXCL`. It cannot if it may not trace the process.
- **Cost.** One read of `/proc` for such a write.
- **Test.** `tests/cases/per_call_append_flag.py`, `tests/cases/per_call_append_after_truncation.py`.
