# A lock conflicted with itself, or with another file's

Found by a model tester.

- **Symptom.** After a remote write, a process's second descriptor could not take the `fcntl` lock that its first held. A
  revived file and its old inode excluded each other's locks.
- **Cause.** Each state of an inode was a separate holder. A revived file kept its locks under its first inode.
- **Fix.** The states of an inode share one lock set: an unlock commits them all, and an eviction fences them all. A
  revival moves the lock row to the new inode.
- **Cost.** New holders send the time of their open.
- **Test.** `own_lock_conflicts_after_remote_write.py`, `revived_files_share_locks.py`,
  `the_two_files_have_separate_locks`.
