# `sync` still ends with a version that the target has deleted

Found by a model tester.

- **Symptom.** As in `sync_passes_file_deleted_by_peer`: `sync` succeeds, and the loss of the origin takes both a checkpoint and its successor, against P2. It takes a cut-off third site, a reader at the target, or a short append at the origin before the deletion.
- **Cause.** `find_discarded_versions` leaves a gap only if the rows no longer have the version. A partition or a lease prevents the purge, so the deleted version is fetched and counts. After an append it counts as `is_replaced_by_origin`, with the same result. Retirement saves only what the lost site has displaced after a lost write.
- **Open.** Saving the version in `lost+found` was [tried and undone](barrier-passes-files-deleted-by-peer.md). A gap up to `gap_end` for each such version was rejected by reasoning: beside a consumer that deletes pending files, the gaps would overlap for ever.
- **Test.** `tests/cases/sync_passes_retained_file_deleted_by_peer.py` fails with each `TRIGGER`.
