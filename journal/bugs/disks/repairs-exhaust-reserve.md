# Repairs of many corrupt records use up the reserve of a full disk

Found by a model tester. It is a regression of [a fix](corrupt-records-keep-disks-full.md).

- **Symptom.** Two full disks of 160 MiB each had 50 corrupt records. Reading the files took both from 10 MiB free to 0. `unlink` then gave `ETIMEDOUT`,
  and after a restart `dev up` did not finish in 60 s. With 20 on each, one disk stayed at 0 after all files were deleted.
- **Cause.** `replace_if_corrupt` lets any repair use the whole reserve. It frees nothing until its segment is compacted, which needs that reserve.
  So it takes corrupt records of about the size of the reserve, which is up to 1 GiB.
- **Fix.** A repair uses the reserve only if compaction has begun to copy the segment of its record.
- **Test.** `tests/cases/repairs_exhaust_reserve.py`. It passes before that fix.
