# `chmod` does not protect the earlier version of a renamed file

**Found by** a model tester. [The search for successors](snapshot-exposes-file-after-chmod.md) misses both cases.

**Symptom.** After `mv f g`, `sed -i` on `g` and `chmod 600 g`, another user reads `f` in a snapshot:

| Case | Trigger | Cause (by reading) |
|---|---|---|
| `merged_rename_hides_chmod_from_snapshot` | Another site merges the steps at once. It exposed 49 and 50 of 50 files in two runs, and the writing site none | The merged cut leaves no trace that the earlier version had the name `g` |
| `checkpoint_hides_chmod_of_renamed_file` | `g` is removed, and a checkpoint follows | A forgotten successor counts as private only for the names that the file has in the snapshot |

**Fix.** A merge that renames and deletes a file stores its last name in the history. The deletion of a protected successor
[leaves a row](../../snapshot-permissions.md) under its name.

**Test.** Both cases, and `chmod_protects_snapshot_after_any_save`.
