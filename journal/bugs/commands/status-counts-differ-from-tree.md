# `status` counts records, not visible files and directories

Found by a model tester.

- **Symptom.** Two sites overwrite the same 10 files and create the same 10 directories. The tree has 20 files and 10 directories,
  but `status` gives `file_count` 10 and `directory_count` 20. `docs/commands.md` calls them "visible files and directories". No data is affected.
- **Cause.** `Counts::visible_count` counts records that are not deleted. A conflict copy is a version in the record of its file,
  and each member of a union has its own record.
- **Fix.** `Counts` also has the names beyond one for each record, and the topology replicas count the members that unions hide. A value
  of an earlier format marks the shard, whose leader then counts in a snapshot and commits the difference as a delta. Renaming the fields
  would have been simpler, but would have broken scripts. The test `stored_cluster` compares the recount with `find`.
- **Test.** `tests/cases/status_counts_differ_from_tree.py`.
