# `chmod` did not protect the version that an editor had replaced

**Found by** a model tester, with `snapshot_exposes_file_after_chmod`.

**Symptom.** After `sed -i` and `chmod 600`, other users read the earlier version in a snapshot.

**Cause.** The earlier version is another inode, which kept its last mode.

**Fix.** A reader other than the owner of a deleted file also needs the permission on the files that have had its name since
(`namespace/src/snapshots/successors.rs`). The first fix read only the live entry, and so ended with a removal or rename. The history of the entry now
names the removed successors, and the history of each has its last mode and name.

The entry had no trace of a successor if a merge had its creation and its removal in one cut (`merged_removal_hides_chmod_from_snapshot`), or after a
checkpoint if the name was used again. A [renamed file](snapshot-exposes-renamed-file.md) was exposed too, and counting forgotten successors as private
[closed public files](checkpoint-closes-public-file.md). So sites now [record the lost names](../../snapshot-permissions.md), which also says what remains.

**Cost.** Up to five rounds of reads for each batch of such files, and as many for each rename.

**Test.** Both cases, `snapshot_exposes_file_after_chmod_and_removal`, `chmod_protects_snapshot_after_any_save`, and `admin/tests/cluster/snapshots.rs`.
