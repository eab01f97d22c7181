# An editor's old buffer replaced a remote version that it had not read

Found by a model tester, in three forms.

- **Symptom.** An editor had read a file without a lock, and saved under `flock` after another site's write. That write was then in no version, if
  the editor had first extended the file, its mount had appended, or it had saved under a lock before.
- **Cause.** Two exceptions to [the invariant](../../remote-version-views.md). Any version of this site counted as read, to avoid a fork. And any locked
  call made the handle count as one that uses only locks, although its buffer was older.
- **Fix.** Both are removed: only a read under a lock ends the reliance on an unlocked one. The stores to a mapping follow the same rule.
- **Cost.** More conflict copies, at most one for each such handle and remote write. Until that read, a locked `read` or `lseek` reads `/proc`.
- **Limit.** Outside the mount's PID namespace, a locked `lseek` to the end counts as a read of a version that has not moved. A model tester showed it with `locked_seek_outside_pid_namespace.py`.
- **Test.** `own_extension_lets_editor_drop_remote_version.py`, `early_append_lets_editor_drop_remote_version.py`,
  `second_locked_save_drops_remote_version.py`. In `random_edits_keep_unread_version.py`, 60 of 200 files lost the version before, and none of 600 after.
