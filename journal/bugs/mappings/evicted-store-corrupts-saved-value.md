# The store of an evicted mapping corrupts a saved value

Found by a model tester. It is a regression of [a fix](outage-fences-only-mapping.md).

- **Symptom.** A field holds 1000. A mount stores 1900 and is paused. Another takes the claim, stores 2000, calls `msync` and closes the file.
  The first continues, its `msync` succeeds, and the field holds 2900 (M13).
- **Cause.** `has_merge_conflict` counted only the bytes that both mounts have changed from the base, although both stores cover the whole field.
- **Fix.** In a gap of the claim, any change of a page with an unsaved store fences the file.
- **Cost.** A plain `write` to such a page during a failover or an outage fences it too. Each rebase across such a change confirms the claim.
- **Limit**, by reading. Stores to different pages are merged if the other mount has released its claim.
- **Test.** `tests/cases/evicted_store_corrupts_saved_value.py`.
