# `RWF_APPEND` overwrote another mount's append

Found by a model tester.

- **Symptom.** Of two lines that two mounts appended with `pwritev2`, only the second remained.
- **Cause.** FUSE does not pass the flag, so the request equals a `pwrite` at the cached size.
- **Fix.** For each write, the mount reads the flags from `/proc/TID/syscall`. The first version spared writes that continued a plain
  one, so a header followed by `RWF_APPEND` still lost a line. It also ignored `RWF_NOAPPEND`, whose bytes were appended.
- **Open.** Nothing tells the flag if the mount may not trace the writer: `fuse_write_flags` of Linux 6.12 adds only `O_DSYNC` and `O_SYNC`,
  and the case fails on 7.3 too. No fix is possible in the mount. Replace the case's call by `pwrite` at offset 0: the mount gets the same requests, all
  with thread 0, and the right content is `two` alone. So any rule is wrong for one of the two. Appending would misplace the ordinary write, and an error or a
  conflict copy would hit it far more often than it would save an append. The kernel takes the offset before any request, and a reply cannot make it repeat the call.
- **Cost.** One read of `/proc` for each write. In two runs of a debug build, a write of 4 KiB took 193 to 204 µs instead of 120 to 126 µs.
  For 1 MiB there was no difference beyond the noise.
- **Test.** `per_call_append_flag`, `per_call_append_after_truncation`, `per_call_append_after_write` and `per_call_no_append_flag`
  in `tests/cases`. `per_call_append_outside_pid_namespace` fails.
