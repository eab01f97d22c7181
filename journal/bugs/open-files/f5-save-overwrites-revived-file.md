# A save to a deleted file overwrote an earlier revival of it

Found by a model tester.

- **Symptom.** The old inode of a revived file became visible again, and was deleted under a new handle. That handle's
  save replaced the revived file's content.
- **Cause.** A commit to a deleted inode followed its `Revival` row, however old.
- **Fix.** Each revival has its own row, and a handle follows the first one after its open.
- **Cost.** The key of a new `Revival` row includes the new inode. Old rows are still read.
- **Test.** `save_overwrites_recreated_file.py`, `client/tests/cluster/revived_inodes.rs`.
