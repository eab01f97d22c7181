# A planned change of leader fences a running mapping

Found by a model tester. Open. It is a regression of [a fix](evicted-store-corrupts-saved-value.md).

- **Symptom.** One mount stores to a mapping, and a mount without a claim saves writes to other bytes of the page. After a rolling restart,
  the mapping raises `SIGBUS` or its `msync` fails (M12). No mount is paused. Adding a node, killing the leader and a step of the wall clock
  do the same. Locks on byte ranges do not prevent it. An exclusive lock on the whole file around each store does.
- **Cause.** Each new session is a `Failover` gap, in which any change of a page with an unsaved store fences the file.
- **Suggested fix.** Mark the versions that hold write-backs, and fence only on those. Comparing bytes in a `Failover` gap, and pages only in
  an `Expiry` gap, is smaller, but lets a mount that is paused during a failover corrupt a value again.
- **Test.** `tests/cases/rolling_restart_fences_mapping.py`.
