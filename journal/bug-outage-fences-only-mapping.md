# An outage fences a mapping that no other mount has claimed

Found by a model tester. Open.

- **Symptom.** All nodes are down for 16 s. As they return, a mount without a claim saves a write to another page of a mapped file.
  The mapping's unsaved store and an unsaved `write` are discarded, and `msync` gives `EIO`. Before the
  [fix of evictions](bug-evicted-mapping-overwrites-saved-data.md), all three changes were kept.
- **Cause.** `finish_base_change` fences on any version of this site in a gap, whoever has written it and whichever bytes it changes.
- **Suggested fix.** Fence only if the rebase changes a page with unsaved stores, or mark the versions that hold write-backs and fence only on those.
- **Test.** `tests/cases/outage_fences_only_mapping.py`.
