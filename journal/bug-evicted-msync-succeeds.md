# The `msync` of an evicted mapping succeeds

Found by a model tester. Open.

- **Symptom.** Two mounts increment a mapped counter, the second after it has taken the claim of the paused first. The first calls `msync`
  as it continues. Both calls succeed, and the counter is 1.
- **Cause.** A commit names no claim. The second mount has saved nothing yet, so no rebase fences the first.
- **Suggested fix.** If `may_have_expired` holds, confirm or restore the claim in `check_claim` and before a commit with write-backs.
- **Test.** `tests/cases/evicted_msync_succeeds.py`.
