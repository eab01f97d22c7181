# After a revival, reads and writes of one file went to another

Found by a model tester.

- **Symptom.** A third site's rename or write made the old inode of a revived file visible again. While the reviving
  handle was open, its mount read and overwrote the revived file under both names.
- **Cause.** The client listed a state under its old and its new inode, and redirected every call on the old one.
- **Fix.** A state is listed under its current inode only. Before a new handle or a lookup joins a state whose ctime has
  changed, `RefreshFile` moves that state to the inode in which it continues. The kernel's node moves with it.
- **Cost.** One read after a link, rename or attribute change of an open file. A handle's inode number changes at a
  revival, so a library program must take it from the handle again.
- **Test.** `revived_handle_redirects_other_file.py`, `revived_file_hides_third_edit.py`,
  `client/tests/cluster/revived_inodes.rs`.
