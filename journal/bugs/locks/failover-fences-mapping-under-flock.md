# A failover fenced a mapping that was used only under `flock`

Found by a model tester, as a lead.

- **Symptom.** Mounts changed a mapped file in turn under `flock`. After a failover, one got `EIO` and lost its unsynced stores.
- **Cause.** Between two locks, the new leader gave the claim to another mount. A write-back without the claim always fenced the file.
- **Fix.** Stores need no claim under an exclusive lock on the whole file, which refreshes the pages and saves them at its release.
  The lock must be newer than the last confirmation of the claim: one that is held for the lifetime of a mapping orders no stores.
- **Rejected.** Giving no claim for 3 s after a failover would delay each `O_RDWR` open, or fail its `mmap`.
- **Cost.** None. Stores without such a lock are still fenced, because two mounts cannot share a page.
- **Test.** `tests/cases/failover_fences_mapping_under_flock.py`. The first fix still fenced a reader with a new shared lock:
  `failover_fences_mapping_under_shared_lock.py`.
