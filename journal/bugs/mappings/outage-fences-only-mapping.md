# An outage fences a mapping that no other mount has claimed

Found by a model tester, and fixed by a model fixer.

- **Symptom.** All nodes are down for 16 s. As they return, a mount without a claim saves a write to another page of a mapped file.
  The mapping's unsaved store and an unsaved `write` are discarded, and `msync` gives `EIO`. Before the
  [fix of evictions](evicted-mapping-overwrites-saved-data.md), all three changes were kept.
- **Cause.** `finish_base_change` fences on any version of this site in a gap, whoever has written it and whichever bytes it changes.
- **Fix.** A version in a gap fences the file only if it changes a byte that an unsaved store has changed too, even to the same value.
  If a node has refused the claim, any version still does.
- **Cost.** The client cannot tell an outage from an eviction by a mount that has released the claim again. If the stores of the two
  mounts share no byte, they are merged like a store and a `write`. A `write` in a gap to the bytes of an unsaved store still fences the file.
- **Since then,** [any change of a page with a store](evicted-store-corrupts-saved-value.md) fences the file in a gap, not only one of the stored bytes.
- **Test.** `tests/cases/outage_fences_only_mapping.py`.
