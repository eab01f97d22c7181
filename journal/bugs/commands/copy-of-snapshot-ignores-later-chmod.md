# The copy of a snapshot ignored a later `chmod`

**Found by** a model tester, with `copy_of_snapshot_ignores_later_chmod`.

**Symptom.** After `chmod 700 project`, a tag, a clone and a `restore --to` of its snapshot were readable by all.

**Cause.** Only the ancestors of the source counted with their present ownership.

**Fix.** Each file and directory is restricted by its present ownership, except in a restoration to the same path. The command cannot read the last
ownership of a deleted file, so the copy of that still has its mode of the snapshot.

**Cost.** One further read for each batch of files from a snapshot. Not measured.

**Test.** The case, and `admin/tests/cluster/restorations.rs`.
