# An outage reverts the stores to a mapping

Found by a model tester. Open.

- **Symptom.** All nodes are down for 16 s, and the page of a mapped counter is reclaimed meanwhile. Its process reads old values without
  a signal, and the counter is 27 after 34 increments (M1). A later `msync` fails.
- **Cause.** By reading, `wait_for_capacity` refuses a write-back once the upload for a periodic commit has failed. The kernel marks the page clean.
- **Suggested fix.** Accept write-backs up to a memory limit, and fence the file after a refusal.
- **Test.** `tests/cases/outage_reverts_mapped_stores.py`.
