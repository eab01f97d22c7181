# The `msync` of an evicted mapping succeeds

Found by a model tester, and fixed by a model fixer.

- **Symptom.** Two mounts increment a mapped counter, the second after it has taken the claim of the paused first. The first calls `msync`
  as it continues. Both calls succeed, and the counter is 1.
- **Cause.** A commit names no claim. The second mount has saved nothing yet, so no rebase fences the first.
- **Fix.** A commit with write-backs first restores a claim that may have expired. A refusal fences the file.
- **Cost.** One more call for such a commit.
- **Limit**, by reading. After a failover, the commit can still precede the next watch if the claim was confirmed in the last 15 s.
- **Test.** `tests/cases/evicted_msync_succeeds.py`.
