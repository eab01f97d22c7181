# `sync` and the lag pass a file that the target has deleted, without any successor

Found by a model tester.

- **Symptom.** A job saved checkpoints faster than the link shipped them, and the other site deleted each when it saw the next. After 27 s `sync` succeeded, and the lag excluded the first checkpoint. The loss of the origin then left no checkpoint, against P2.
- **Cause.** The position of the `sync` is in a gap, so it waits for a barrier. `find_discarded_versions` fetches any version whose gap has the barrier, also one that this site has deleted. The displacement of the local unlink retains that data, but retirement saved only what the lost site had displaced.
- **Fix.** Retirement also saves a complete version of the lost site that a survivor has displaced after a lost write, in `lost+found`, as it does if the origin deletes it. Each survivor contributes only the displacements of its own calls, which exist only for recent versions. So old files that users delete during the outage do not return. The fetcher is unchanged.
- **Rejected on paper.** Requiring `is_replaced_by_origin` for a barrier: beside such a job, no `sync` would end and the lag would have no bound.
- **Cost.** One more scan of each survivor's displacements in a retirement. `lost+found` can have recent files that users deleted for reasons unrelated to the lost write.
- **Test.** `sync_ends_beside_a_writer_whose_files_the_target_deletes_and_one_of_them_survives`, `a_version_that_a_survivor_has_deleted_is_saved_only_if_it_is_recent_and_precedes_a_lost_write`; the case `barrier_passes_files_deleted_by_peer`, also with `SYNC=0`.
