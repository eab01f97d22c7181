# `status` counts records, not visible files and directories

Found by a model tester.

- **Symptom.** Two sites overwrite the same 10 files and create the same 10 directories. The tree has 20 files and 10 directories,
  but `status` gives `file_count` 10 and `directory_count` 20. `docs/commands.md` calls them "visible files and directories". No data is affected.
- **Cause.** `Counts::visible_count` counts records that are not deleted. A conflict copy is a version in the record of its file,
  and each member of a union has its own record.
- **Open.** A fix could add the visible copies of each record to its delta, and subtract the members that a union hides. Stored counts
  would need a recount at the upgrade, and `fsck` the same rule.
- **Test.** `tests/cases/status_counts_differ_from_tree.py`.
