# The name of a snapshot moved to another one

**Found by** a model tester, with `snapshot_name_moves_to_other_snapshot`.

**Symptom.** When `nightly` expired, `nightly.conflict-munich` became `nightly`.

**Cause.** The suffix was derived at each listing.

**Fix.** A site publishes the derived name before it removes the earlier snapshot. The first fix stored it at each site alone, and
[the sites could then disagree](snapshot-names-are-swapped-between-sites.md).

A site that lacked the later snapshot could still delete the earlier one without that step. So a site now also publishes the name before it lists it.

**Cost.** The first listing after a clash needs all shards of its site. During a rolling upgrade, the later snapshot still loses its suffix.

**Test.** The case, and `snapshot_name_outlasts_remote_deletion`.
