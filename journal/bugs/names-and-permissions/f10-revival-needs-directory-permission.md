# An edit that raced a delete was lost unless the writer might write the directory

Found by a model tester.

- **Symptom.** `close` gave `EACCES`, as did unrelated calls that depended on the edit.
- **Cause.** The client revived a file and its ancestors by ordinary creates, as the writer.
- **Fix.** The node does it in `Revive`, from the deleted records, with only the checks of a commit. A transaction does
  not read its own writes, so each ancestor takes one call.
- **Cost.** A protocol change. A revival below a deleted directory needs the topology shard.
- **Test.** `revival_needs_directory_permission.py`, `revival_fails_other_calls.py`,
  `client/tests/cluster/revival_access.rs`.
