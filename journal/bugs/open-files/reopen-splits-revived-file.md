# After another mount's revival, a process's earlier write overwrote its later one

Found by a model tester.

- **Symptom.** A descriptor from before the revival and one from after it shared neither their edits nor their locks.
- **Cause.** The first state was still listed under the old inode, for up to 4 s, so the open created a second one.
- **Fix.** The attributes of a revived file name its first inode. A lookup or an open first moves the states of that
  file's earlier inodes.
- **Cost.** One read for each such state.
- **Test.** `reopen_splits_revived_file.py`.
