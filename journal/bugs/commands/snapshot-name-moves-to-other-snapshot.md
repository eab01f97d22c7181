# The name of a snapshot moved to another one

**Found by** a model tester, with `snapshot_name_moves_to_other_snapshot`.

**Symptom.** When `nightly` expired, `nightly.conflict-munich` became `nightly`.

**Cause.** The suffix was derived at each listing.

**Fix.** A site publishes the derived name before it removes the earlier snapshot. The first fix stored it at each site alone, and
[the sites could then disagree](snapshot-names-are-swapped-between-sites.md).

**Cost.** If the deleting site never had both snapshots, the later one loses its suffix.

**Test.** The case.
