# An evicted mapping overwrites saved data

Found by a model tester. Open.

- **Symptom.** A mount is paused with an unsaved store. Another takes its claim, maps the file, rewrites it and calls `msync`. When the
  first continues, its store overwrites those bytes and its `msync` succeeds. The mapping should be fenced.
- **Cause.** By reading, there are two. `serve_claim` grants `Restore` whenever the file has no claimant, so the eviction is forgotten once
  the second mount has closed the file. And a commit names no claim, so a write-back passes `check_claim` until the client's next watch returns.
- **Suggested fix.** A commit with write-backs names its claim session, and the leader refuses one that has ended. `Restore` fences the
  mapping if another client has had the claim since.
- **Test.** `tests/cases/evicted_mapping_overwrites_saved_data.py` has a variant for each cause.
