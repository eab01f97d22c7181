# A point was complete without a version that had moved or was revived

Found by a model tester.

- **Symptom.** `sync` succeeded, or a snapshot was listed as complete, and a kept conflict copy or a revived file had no data.
- **Cause.** The fetcher took the lifetime of a version from the log of its origin. It also forgot the inode of a purged copy, and searched the history for the timestamp of a pin
  instead of that of its version.
- **Fix.** It reads the rows of the file and of its copy as of each incomplete point, and skips a version only if none has it.
- **Cost.** Row reads for each replaced version. See [the decision](../../completeness-from-rows.md).
- **Test.** The cases `sync_passes_resolved_conflict`, `sync_passes_revived_file`, `complete_snapshot_lacks_renamed_conflict_copy`, `complete_snapshot_lacks_revived_file` and
  `complete_snapshot_lacks_returned_conflict_copy`, and the simulator's race runs.
