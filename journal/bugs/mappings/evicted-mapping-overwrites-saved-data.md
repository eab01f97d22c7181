# An evicted mapping overwrites saved data

Found by a model tester, and fixed by a model fixer.

- **Symptom.** A mount is paused with an unsaved store. Another takes its claim, maps the file, rewrites it and calls `msync`. When the
  first continues, its store overwrites those bytes and its `msync` succeeds. The mapping should be fenced.
- **Cause.** A leader restores a claim whenever the file has no claimant, so the eviction was forgotten once the second mount had closed
  the file. And a write-back passed `check_claim` until the client's next watch returned. Either way, the stores were rebased on the other mount's version.
- **Fix.** Each commit names its base, so a store can replace saved bytes only through a rebase. The client now records a gap in its claim: from a
  refusal, or 15 s without a confirmation, until the refresh that follows the next grant. A rebase in that gap on a version of this site fences the file
  if it has unsaved stores, in the client or in the kernel's pages. This needs no state in the leader and no change of the protocol.
- **Cost.** Each gap costs one refresh.
- **Later changes.** Without a refusal, [only a change of the stored bytes](outage-fences-only-mapping.md) fences the file.
  [A failover is a gap too](failover-hides-eviction.md), and [a commit confirms an expired claim](evicted-msync-succeeds.md).
- **Since then,** [any change of a page with a store](evicted-store-corrupts-saved-value.md) fences the file in a gap, not only one of the stored bytes.
- **Test.** `tests/cases/evicted_mapping_overwrites_saved_data.py` has a variant for each cause.
  `an_expired_claim_fences_unsaved_stores_only_if_the_file_has_changed` also covers the mappings that must survive.
