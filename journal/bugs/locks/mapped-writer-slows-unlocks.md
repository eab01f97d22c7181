# A mapped writer slowed the unlocks of other jobs

Found by a model tester.

- **Symptom.** SQLite ran 110 to 220 selects a second instead of 3,300 while another user stored to an unrelated mapping.
- **Cause.** [Each unlock](unlock-precedes-commit-of-stores.md) collected and committed the stores to all mappings of the mount.
- **Fix.** The release of a lock that the mount has granted itself collects those of the locked file and of its job, and none if the lock is shared.
  If there are edits to commit, it collects all, as any commit does.
- **Cost.** Stores under a shared lock are saved like stores without a lock.
- **Test.** `tests/cases/mapped_writer_slows_unlocks_of_other_job.py`.
