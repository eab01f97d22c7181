# `link` gives `ENOENT` for a file that exists (open)

Found by a model tester.

- **Symptom.** Two processes of one mount keep adding and removing hard links of a file, and others `stat` it. Of 3,916 `link` calls, 8 gave `ENOENT`, and one `stat` gave a link count of 0. 0.4.0 does so too.
- **Cause, by reading.** The kernel subtracts 1 from its link count when the thread of an `unlink` wakes. A reply to another thread can have brought the lower count before that.
  `link` refuses a count of 0 without a request.
- **Fix left to try.** Make the kernel ignore the file's attributes until the `unlink` has returned. No request shows that moment, so the mount would have to take the inode lock
  after each removal of a further link. It was not built.
- **Test.** `tests/cases/stat_beside_unlink_hides_link_source.py` is expected to fail.
