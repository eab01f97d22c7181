# An evicted mapping overwrites saved data

Found by a model tester, and fixed by a model fixer.

- **Symptom.** A mount is paused with an unsaved store. Another takes its claim, maps the file, rewrites it and calls `msync`. When the
  first continues, its store overwrites those bytes and its `msync` succeeds. The mapping should be fenced.
- **Cause.** A leader restores a claim whenever the file has no claimant, so the eviction was forgotten once the second mount had closed
  the file. And a write-back passed `check_claim` until the client's next watch returned. Either way, the stores were rebased on the other mount's version.
- **Fix.** Each commit names its base, so a store can replace saved bytes only through a rebase. The client now records a gap in its claim: from a
  refusal, or 15 s without a confirmation, until the refresh that follows the next grant. A rebase in that gap on a version of this site fences the file
  if it has unsaved stores, in the client or in the kernel's pages. This needs no state in the leader and no change of the protocol. A failover alone is no gap.
- **Cost.** A plain write by another mount in the gap also fences unsaved stores, even if an outage of the site has caused the gap. Each gap costs one refresh.
- **Limits**, by reading. An `msync` succeeds if it precedes both the next watch and the other mount's first save. It then replaces nothing that this mount has saved.
  The client sees no gap if a new leader grants the claim to another mount, which releases it before the first reaches that leader, all within 15 s.
  The stores of both are then merged, and the first mount's win where they overlap.
- **Test.** `tests/cases/evicted_mapping_overwrites_saved_data.py` has a variant for each cause.
  `an_expired_claim_fences_unsaved_stores_only_if_the_file_has_changed` also covers the mappings that must survive.
