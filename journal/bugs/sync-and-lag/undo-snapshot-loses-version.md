# An undo snapshot lacked the version that `restore` had replaced

Found by a model tester.

- **Symptom.** The undo failed, and the version existed nowhere.
- **Cause.** Its point was dropped like that of a scheduled snapshot.
- **Fix.** It is treated like that of a manual one.
- **Cost.** `sync` waits for that data.
- **Test.** The case `undo_snapshot_loses_replaced_file`, and `a_manual_or_undo_snapshot_stays_pending_until_only_freed_versions_are_missing`.
