# `fchmod` of a removed directory was visible on one mount only

- **Cause.** Nodes refused to change a removed directory, so the mount kept the change in its memory.
- **Rejected.** Replicating it like any `chmod`. The call follows the removal, so other sites can have purged the directory, and the
  merge would create a header there that nothing ever deletes. Changing the header without replication makes sites differ after a revival.
- **Fix.** `Call::ChangeRemovedDirectory` writes a site-local `RemovedDirectory` row, which reads apply while the directory stays
  removed and unchanged. It is purged with the directory. It is a call of its own, because `StaleInode` from `SetAttributes` is what
  sends a client on to the remaining members of a union.
- **Test.** `removed_directory_differs_between_mounts.py`, which fails on 0.3.0.
