# `cp` saves zeros that its source never had

Found by a model tester.

- **Symptom.** Another mount appends to a log and truncates it to 5,000 bytes in turn. 10 of 4,282 copies had 15,000 bytes, with zeros
  from 5,000 to the end of that page (C21). `cp` succeeded. No copy by `dd` had zeros, nor did one of a sole copier.
- **Cause.** The kernel copies from references to the cached pages, and a smaller size zeroes the end of the last page. `copy_file_range`
  sent no request that names the handle, so another process's `open` could move the file to a shorter version during the call.
- **Fix.** The mount serves `FUSE_COPY_FILE_RANGE` like the first request of a `read`, so a move waits for the call. It answers `EOPNOTSUPP`,
  after which the kernel copies as before.
- **Cost.** One request for each call, which needs a node unless the mount has a lease. The kernel first waits for a running write of the
  source, and writes back the dirty pages of both ranges. It holds the lock of the target during the request. With copies in both directions,
  beside `link`, `unlink` and another mount's truncations, the slowest iteration took 2.6 s instead of 0.7 s, and none failed.
- **As on a local disk.** `sendfile`, `splice` and a copy between two mounts send no such request. A model fixer measured the same zeros, 3,192
  from offset 5,000, on ext4 with Linux 7.3: in a pipe that `sendfile` had filled before the truncation, and in 49 of 65,807 copies by `copy_file_range`.
- **Test.** `tests/cases/copy_gets_zeros_after_truncation.py`: 5 of 7,575 copies had zeros without the fix, and 0 of 25,530 with it.
  `copy_misses_cause.py` shows the missing request without a race.
