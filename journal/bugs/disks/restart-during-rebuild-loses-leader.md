# A restart during the rebuild of two tables leaves shards without a leader

Found by a model tester. Open, and no fix was tried.

- **Symptom.** Two nodes fail reads of their tables for a while, and the third is intact. All are killed while the two receive snapshots. No leader is elected afterwards.
  `node accept-loss` recovers the site with all its files.
- **Cause, by reading.** `begin_install` records that the replica is no voter, and does not store its target. After the restart neither of the two votes.
- **Test.** `tests/cases/restart_during_rebuild_loses_leader.py`.
