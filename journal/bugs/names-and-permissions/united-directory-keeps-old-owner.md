# Calls on a united directory were decided by its old owner

Found by a model tester.

- **Symptom.** After another mount's `chown`, the new owner's `chmod`, `utimes` and `rmdir` gave `EPERM`, and `chmod 2775` stored 775, until somebody called `stat`.
- **Cause.** The reply to a lookup had the node id as its inode number too, a limit of the library that once encoded it. Where the two differ, as in a union or with `--inode32`,
  the mount first expired the node's attributes. That made the kernel ignore the owner in this very reply.
- **Fix.** The reply has both values, and nothing is expired.
- **Cost.** None.
- **Test.** `tests/cases/united_directory_keeps_old_owner.py`.
