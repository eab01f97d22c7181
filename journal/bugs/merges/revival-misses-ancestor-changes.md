# A revival lost its ancestors, their extended attributes, or a later `chmod`

Found by a model tester.

- **Symptom.** After `fchmod` of a remotely deleted file, it returned as `/recovered-INODE`. A second file of a recreated
  directory returned in another, public one after `chmod 700` of the first. Both came with the [revival on the
  node](../open-files/f16-revival-widens-access.md). A recreated directory had never had its extended attributes.
- **Cause.** The parents to lease were collected anew in each pass, from the tombstones that were due. A recreated
  directory was recognized only by its name and access.
- **Fix.** A parent stays leased until its file is purged or visible. A `DirectoryRevival` row leads from a deleted
  directory to the one that stands for it, which gets its extended attributes.
- **Cost.** A new site-local row.
- **Test.** `fchmod_releases_deleted_ancestors.py`, `second_revival_undoes_directory_chmod.py`,
  `revived_directory_loses_xattrs.py`.
