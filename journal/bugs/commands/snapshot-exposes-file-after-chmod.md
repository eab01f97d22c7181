# `chmod` did not protect the version that an editor had replaced

**Found by** a model tester, with `snapshot_exposes_file_after_chmod`.

**Symptom.** After `sed -i` and `chmod 600`, other users read the earlier version in a snapshot.

**Cause.** The earlier version is another inode, which kept its last mode.

**Fix.** A reader other than the owner of a deleted file also needs the permission on the live file with its name (`namespace/src/snapshots/successors.rs`).
This ends when that file or its directory is deleted or renamed too.

**Cost.** Up to three rounds of reads for each batch of such files, which can need other shards. Not measured.

**Test.** The case.
