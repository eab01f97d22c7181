# The copy of a snapshot ignored a later `chmod`

**Found by** a model tester, with `copy_of_snapshot_ignores_later_chmod`.

**Symptom.** After `chmod 700 project`, a tag, a clone and a `restore --to` of its snapshot were readable by all.

**Cause.** Only the ancestors of the source counted with their present ownership.

**Fix.** Each file and directory is restricted by the ownerships that protect it in the snapshot, except in a restoration to the same path. The first fix
read the live file, and so missed deleted and replaced ones. The node now lists the ownerships that it checks for a read.

**Cost.** Further reads for each batch of files from a snapshot. The clone of 100,000 deleted files took 14.7 s in place of 8.4 s, in one run of a debug build
on a busy machine. A live tree took 5.9 s, and its restoration in place 6.8 s, as before.

**Test.** The case, `copy_of_snapshot_exposes_deleted_file`, and `admin/tests/cluster/restorations.rs`.
