# `futimens` was lost, or changed another version

Found by a model tester.

- **Symptom.** `munmap` reset an mtime that was set after the stores. Beside a concurrent write, the other site's version got
  the mtime.
- **Cause.** The later write-back was a new edit. `SetAttributes` named only the inode.
- **Fix.** The mount writes a file's pages back before it sets its mtime, and names the version of a handle that keeps its
  own.
- **Cost.** That call drops the pages of a file that is open with `O_RDWR`. A protocol change.
- **Test.** `tests/cases/write_back_resets_mtime.py`, `tests/cases/futimens_changes_other_version.py`.
