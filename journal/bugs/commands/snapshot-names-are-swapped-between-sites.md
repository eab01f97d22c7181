# Two sites swapped the names of two snapshots

**Found by** a model tester, with `snapshot_names_are_swapped_between_sites`. Release 0.4.0 did not have it.

**Symptom.** After a partition, `backup` and `backup.conflict-munich` were different states at the two sites.

**Cause.** A site stored a conflict suffix if it held both snapshots at once. The other had deleted its own before the second arrived.

**Fix.** A suffix is stored only by the published event `Rename`, which a site commits before a deletion or expiry that would change a name. So the names are
a function of the merged events. Tombstones of names were the other option, but need version vectors in the rows and a collection of their own.

**Cost.** A new event, which needs protocol version 5.

**Test.** The case, and `admin/tests/cluster/snapshots.rs`.
