# Another site appended to a part of one `writev` (open)

Found by a model tester, in a load with partitions and node faults.

- **Symptom.** A log or its conflict copy had only a part of a record.
- **Cause.** The kernel sends a long call in several requests. A recall waits for the inode lock, and so for the last one. Any other commit does not: that of the write order, or the
  one after 5 s. Another site appends to the version with the first part. The rest then continues that part in a concurrent version.
  By reading, a reader can also move the handle to the other site's version, to which the rest is then appended. Whether the tester's runs had this cause is not shown.
- **Why it is open.** Only the inode lock shows that a call has ended, and each append of 256 bytes can have a further part. A change that waits for that lock deadlocks if its own caller has it,
  as in `mv log log.1` or `fsync`. The mount would have to resolve the inodes of each such request first. One stalled append would also delay all changes. Nothing was built.
- **Test.** `tests/cases/other_site_continues_partial_append.py`, expected to fail. It needs no fault.
