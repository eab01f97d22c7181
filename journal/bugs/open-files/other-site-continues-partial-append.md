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
  file itself does not wait unless it is a `close`, nor does the [recall of another file](recalls-deadlock-on-appends.md). No commit waits for over 2 s, because one stalled append would block the mount. A file that can be mapped is skipped: a paused write can keep a page locked that the commit needs.
  A direct write with `O_DSYNC` or `RWF_DSYNC` saves each part. Two kernel inodes of one file, as after a revival, probably share no lock: calls of one mount were interleaved.
- **Later.** The kernel does not hold the inode lock during a flush, so the `close` of another thread now waits too. That made no measurable difference to the random load:
  with the features of seed 72079, 3 of 15 rounds failed before, and 8 of 40 after, on a debug build.
- **Not built.** Saving only the last part of a synchronous call: if that part fails, the kernel reports the earlier ones as written, and so as saved.
  Collecting all parts before any becomes an edit would close every path. It needs the call's length from `/proc` for each append of 256 bytes or more, and so cannot serve an untraced program.
- **Test.** `tests/cases/write_order_commits_partial_append.py` and `the_close_of_another_thread_saves_no_part_of_an_append`. `tests/cases/other_site_continues_partial_append.py` is expected to fail.
