# `sync` still ends with a version that the target has deleted

Found by a model tester.

- **Symptom.** As in `sync_passes_file_deleted_by_peer`: `sync` succeeds, and the loss of the origin takes both a checkpoint and its successor, against P2. It takes a cut-off third site, a reader at the target, or a short append at the origin before the deletion.
- **Cause.** `find_discarded_versions` leaves a gap only if the rows no longer have the version. A partition or a lease prevents the purge, so the deleted version is fetched and counts. After an append it counts as `is_replaced_by_origin`, with the same result. Retirement saves only what the lost site has displaced after a lost write.
- **Fix.** Open. A pending version of a file that another site than its origin has deleted needs a gap up to `gap_end`, whether or not it is fetched. Or retirement has to save it.
- **Test.** `tests/cases/sync_passes_retained_file_deleted_by_peer.py` fails with each `TRIGGER`.
