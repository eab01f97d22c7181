# A repeated restoration narrows a subdirectory

**Open. Found by** a model tester, with `repeated_restore_narrows_subdirectory`. It is a regression of [the fix for open subdirectories](restore-exposes-file-in-open-subdirectory.md).

**Symptom.** `home` had the mode 750, and was deleted and restored. A second `restore` gave `home/src/lib` 750 instead of 755, and printed that path.

**Cause** (by reading). The first restoration creates `home` with 700, and then assigns its mode. `has_reassigned_access` is then always true for that snapshot.

**Why it is open.** A directory has only its current assignments, so 700, 750 cannot be told from 700, 755, 750. Trusting each directory that is newer
than the snapshot would bring the leak back. A fix needs a record of the widest access that a directory has had.
