# A failover hides the eviction of a mapping

Found by a model tester, and fixed by a model fixer.

- **Symptom.** A mount with an unsaved store is paused for 3 s during a rolling restart. Another maps the file, rewrites it, calls `msync`
  and closes it. The first then overwrites 100 saved bytes, and its `msync` succeeds.
- **Cause.** The new leader grants `Restore` because the claim is free again, and the client sees no gap under 15 s.
- **Fix.** A change of the claim's session starts a gap, in which [a change of the stored bytes](outage-fences-only-mapping.md) fences the file.
  A rebase that finds such a conflict first restores the claim, because the watch may not have reported the new session yet.
- **Cost.** One `GetAttributes` per claimed file after a failover, and one call per rebase with a conflict. A plain `write` to the bytes of an
  unsaved store during a failover now fences the file too.
- **Limits**, by reading. Stores that share no byte are merged. So are stores that are still in the kernel's pages, if a refresh precedes the restoration of the claim.
- **Since then,** [any change of a page with a store](evicted-store-corrupts-saved-value.md) fences the file in a gap, not only one of the stored bytes.
- **Test.** `tests/cases/failover_hides_eviction.py`.
