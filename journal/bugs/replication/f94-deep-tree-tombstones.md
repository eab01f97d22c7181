# F94: the tombstones of a deep tree went one level at a time

**Found by** a model tester. 80 s after `rm -r` of 2,000 levels, 1,182 tombstones remained.

**Cause.** A job purged only the directories that nothing referred to at its start.

**Fix.** It continues with each parent whose last reference it removes.

**Cost.** A purge decodes its record.

**Tests.** `tombstones_of_a_deep_tree_are_collected_together` and `deep_tree_tombstones_remain`.
