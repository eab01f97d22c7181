# After a failover, old deleted files return in `lost+found`

Found by a model tester.

- **Symptom.** A site was lost, and the nodes of the survivor restarted one at a time. A user then deleted 200 files that had left the lag 45 s before the loss. `site retire` saved all of them in `lost+found`, although a site is documented to keep only those deleted within 30 s. This is a regression of 76f24460.
- **Cause.** `ReleaseTracker` is in the memory of the topology leader, and takes no sample of a silent origin. So a new leader has a releasable position of 0 for it, and `record_local_departures` records the deletion of any version of that origin. `load_survivor_history` assumes that all recorded versions are recent.
- **Fix.** That commit was undone. A further attempt needs a limit on the age that survives a failover.
- **Test.** `tests/cases/lost_and_found_gets_old_deleted_files.py`.
