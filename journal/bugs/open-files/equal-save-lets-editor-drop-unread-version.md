# After an equal save, an editor drops a remote version that it has not read

Found by a model tester. It is a regression of the fix for `equal_save_forks_later_local_write.py`.

- **Symptom.** An editor reads without a lock, and another site rewrites the file. The editor locks and saves unchanged bytes. It then removes the
  remote bytes after reading back its own, through another descriptor, or by `truncate` of the path. No version keeps them (B27).
- **Cause.** `reset_keeps_base` ends the flag, and marks the content as unread only for the handles that had set it. Any read under the lock
  ends that mark, and other handles never get it.
- **Fix.** That change was undone, because it only avoided a needless conflict copy.
- **Test.** `tests/cases/equal_save_lets_editor_drop_unread_version.py`.
