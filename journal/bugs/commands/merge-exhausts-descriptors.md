# `conflicts resolve --merge` gave `EMFILE`

**Found by** a model tester.

**Symptom.** A deep tree was merged only in part.

**Cause.** Since the command works on descriptors, it kept two for each level.

**Fix.** It keeps two levels open, and returns to the others through `..`. It stops if that leads to another inode. Raising the soft limit would not help
below a low hard one.

**Cost.** Two further opens for each common directory.

**Test.** `merge_of_deep_trees_needs_few_descriptors`.
