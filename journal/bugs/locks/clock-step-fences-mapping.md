# A step of the wall clock fences a mapping

Found by a model tester, and fixed by a model fixer.

- **Symptom.** The wall clock steps 20 s ahead, and another mount saves a write before the next watch returns. The unsaved store is
  discarded, and `msync` gives `EIO`. Before the [fix of evictions](../mappings/evicted-mapping-overwrites-saved-data.md), both changes were kept.
- **Cause.** `may_have_expired` uses the wall clock, and the rebase fences on that alone, although the leader still has the session.
- **Fix.** As [after an outage](../mappings/outage-fences-only-mapping.md), only a change of the stored bytes fences the file. The wall clock is still
  used, because the monotonic clock stops while the host is suspended.
- **Limit**, by reading. A truncation, or a `write` to the bytes of an unsaved store, still fences the file until a watch that follows the step has returned.
- **Since then,** [any change of a page with a store](../mappings/evicted-store-corrupts-saved-value.md) fences the file in a gap, not only one of the stored bytes.
- **Test.** `tests/cases/clock_step_fences_mapping.py`.
