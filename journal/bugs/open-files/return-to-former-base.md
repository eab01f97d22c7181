# A return to the former base saved nothing, or was refused

Found by a model tester, as two bugs of [the views](../../remote-version-views.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an editor's `fallocate`, readers got replaced bytes that no version had | It returned the file to a base that was large enough, and made no edit | That base is saved, so the remote version becomes a conflict copy | `fallocate_returns_readers_to_old_version.py` |
| The only handle of a revived file got `EIO` | A return was refused after a change of the inode | The former base becomes a version of the new inode | `revival_makes_moved_editor_fail.py` |
