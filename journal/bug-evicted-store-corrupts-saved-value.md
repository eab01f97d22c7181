# The store of an evicted mapping corrupts a saved value

Found by a model tester. Open. It is a regression of [a fix](bug-outage-fences-only-mapping.md).

- **Symptom.** A field holds 1000. A mount stores 1900 and is paused. Another takes the claim, stores 2000, calls `msync` and closes the file.
  The first continues, its `msync` succeeds, and the field holds 2900 (M13).
- **Cause.** `has_merge_conflict` counts only the bytes that both mounts have changed from the base, although both stores cover the whole field.
- **Suggested fix.** Mark the versions that hold write-backs, and fence on any of those in a gap. Fencing by page after an expiry would cover this case.
- **Test.** `tests/cases/evicted_store_corrupts_saved_value.py`.
