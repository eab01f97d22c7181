# `chmod` did not protect a deleted conflict copy in a snapshot

**Found by** a model tester, with `snapshot_shows_protected_conflict_copy`.

**Symptom.** Another user read the copy after `chmod 600` and `rm`.

**Cause.** The snapshot has no `File` row for an unpinned copy, so the history of that row was dropped or never written.

**Fix.** The deletion of a pinned copy writes its ownership to its `Alias` row, and deletes that in the same transaction. The snapshot retains the last value
of that row.

**Cost.** Two writes for each such deletion. A copy that 0.4.0 has deleted stays as it was.

**Test.** The case.
