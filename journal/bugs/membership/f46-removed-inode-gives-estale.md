# Unlinked files, FIFOs and directories gave `ESTALE` through their handles

Found by a model tester.

- **Symptom.** A few seconds after the removal, locks, `/proc/self/fd/N`, `fstat` of a FIFO, and `..` of a working
  directory failed.
- **Cause.** Their records were purged.
- **Fix.** Open files have [leases](../retirement/f17-private-file-recovered-in-root.md). The kernel reports no use of the others,
  so the mount keeps the last attributes of each node until the kernel forgets it. A purged file that only an `O_PATH`
  descriptor refers to still cannot be opened.
- **Cost.** One table entry in the mount for each inode in the kernel's cache.
- **Test.** `unlinked_file_is_stale.py`, `reopen_of_unlinked_file_fails.py`, `removed_inode_gives_estale.py`.
