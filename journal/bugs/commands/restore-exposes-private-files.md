# A restoration filled a directory that was more open than its source

**Found by** a model tester, with `restore_exposes_private_files` and `restore_exposes_files_while_it_runs`.

**Symptom.** Other users read the files of a private directory while it was restored, or for good if one of them had prepared the target.

**Cause.** An existing directory got its owner and mode only at the end, or never if it had other files.

**Fix.** It is narrowed first (`admin/src/snapshots/access.rs`). If its owner had no access, root takes it over, or skips it if it has other files.

**Cost.** One call for each directory that is too open. A directory that cannot be narrowed is reported, and not restored.

**Test.** The cases, and `admin/tests/cluster/interrupted_copies.rs`.
