# A restoration added a hard link to a file outside its target

**Found by** the property test `admin/tests/cluster/interrupted_copies.rs`, with seed 43.

**Symptom.** One of two hard links was moved out of the tree. `restore` linked both names to that outside file, and a second `restore` replaced them.

**Cause.** A file was kept if it had no more links than in the snapshot, although some of them were now outside the target.

**Fix.** Only the links outside the target are compared.

**Cost.** None.

**Test.** `admin/tests/cluster/restorations.rs`.
