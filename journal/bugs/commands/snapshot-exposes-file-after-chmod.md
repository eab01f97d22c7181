# `chmod` did not protect the version that an editor had replaced

**Found by** a model tester, with `snapshot_exposes_file_after_chmod`.

**Symptom.** After `sed -i` and `chmod 600`, other users read the earlier version in a snapshot.

**Cause.** The earlier version is another inode, which kept its last mode.

**Fix.** A reader other than the owner of a deleted file also needs the permission on the files that have had its name since
(`namespace/src/snapshots/successors.rs`). The first fix read only the live entry, and so ended with a removal or rename. The history of the entry now
names the removed successors, and the history of each has its last mode and name.

Compaction drops a file that no snapshot has, but keeps the last value of the entry. Such a successor counts as private. Counting it as public would
have ended the protection at a checkpoint.

**What remains.** The entry has no trace of the successor if a merge has its creation and its removal in one cut
(`merged_removal_hides_chmod_from_snapshot`). Compaction removes the trace if the name is used again, or if the directory is split after the snapshot. A row for each
narrowing `chmod`, by name, would cover these. It needs a new row kind, a search of all shards, and a collection that follows the snapshots, and was not built.
The tombstone of the earlier version does not tell that a rename has replaced it, so it cannot stand in for that row.
A [renamed file](snapshot-exposes-renamed-file.md) can be exposed too.

**Cost.** Three rounds of reads for each batch of such files, and three more for each rename. Not measured. Other users lose access to a public file
whose last successor is forgotten.

**Test.** The case, `snapshot_exposes_file_after_chmod_and_removal`, and `admin/tests/cluster/snapshots.rs`.
