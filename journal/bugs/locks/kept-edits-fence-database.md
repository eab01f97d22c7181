# One job's kept edits fenced the database of another user

Found by a model tester.

- **Symptom.** On full disks, a shell with unsaved output ran a `SELECT`. A service's connection to that database then gave `EIO`.
- **Cause.** Any error of the commit before an unlock fenced the locked file, also that of another file.
- **Fix.** An unlock fences only if the locked file keeps unsaved edits, and the lock is exclusive or its handle has made them. The release of an
  exclusive lock still reports the error of another file.
- **Cost.** None measured.
- **Test.** `tests/cases/kept_edits_fence_database_of_other_user.py`.
