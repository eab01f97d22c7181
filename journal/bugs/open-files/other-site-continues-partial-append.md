# Another site appended to a part of one `writev` (partly open)

Found by a model tester, in a load with partitions and node faults, and later without a fault.

- **Symptom.** A log or its conflict copy had only a part of a record.
- **Cause.** The kernel sends a long call in several requests. A recall waits for the inode lock, and so for the last one. Any other commit did not: that of the write order, or the
  one after 5 s. Another site appends to the version with the first part. The rest then continues that part in a concurrent version.
  By reading, a reader can also move the handle to the other site's version, to which the rest is then appended.
- **Fix.** Such a commit now waits for the inode lock too, if the last edit is an append of 256 bytes or more by another thread. It then pauses the file until it has taken the edits.
  Beside a loop of `mkdir`, 10 of 100 logs had a split record before, and none in two runs after.
- **Cost.** One `lseek` of the mount for each such file. A creation waits up to 2 s for a long append. The rename of a log with unsaved appends takes 20 ms longer.
- **What remains.** The caller of the commit can have that lock itself, as in `mv log log.1` or `fsync`. So a change that can lock files waits for only 20 ms, and a save of the
  file itself does not wait, nor does the [recall of another file](recalls-deadlock-on-appends.md). No commit waits for over 2 s, because one stalled append would block the mount. A file that can be mapped is skipped: a paused write can keep a page locked that the commit needs.
- **Test.** `tests/cases/write_order_commits_partial_append.py`. `tests/cases/other_site_continues_partial_append.py` is expected to fail.
