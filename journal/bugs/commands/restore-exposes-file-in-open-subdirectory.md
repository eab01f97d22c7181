# A restoration exposed a file to a shell in a subdirectory

**Found by** a model tester, with `restore_exposes_file_in_open_subdirectory`.

**Symptom.** `restore` narrowed a project from 755 to 700. Another user's shell in `project/doc` read a restored file.

**Cause.** The narrowed directory counted as a guard of all existing subdirectories, unless its owner had changed.

**Fix.** Each narrowing that revokes a search permission is a bypassed barrier. An existing directory below it is restricted if it gets an entry or wider
access. New inodes for those directories would keep their modes, but cannot replace a directory with its other files in one step.

**Cost.** Those directories have narrower modes than in the snapshot, and the command prints them. It does not know who has a directory open. So it
does not protect against a user who entered before an earlier narrowing, by `chmod` or by an interrupted `restore`.

**Test.** The case, and `admin/tests/cluster/restorations.rs`.
