# A step of the wall clock fences a mapping

Found by a model tester. Open.

- **Symptom.** The wall clock steps 20 s ahead, and another mount saves a write before the next watch returns. The unsaved store is
  discarded, and `msync` gives `EIO`. Before the [fix of evictions](bug-evicted-mapping-overwrites-saved-data.md), both changes were kept.
- **Cause.** `may_have_expired` uses the wall clock, and the rebase fences on that alone, although the leader still has the session.
- **Suggested fix.** Before such a rebase, send a watch with `may_wait: false`. An unchanged session proves that there was no gap.
- **Test.** `tests/cases/clock_step_fences_mapping.py`.
