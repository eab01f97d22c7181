# A restoration exposed a file to a shell in a subdirectory

**Found by** a model tester, with `restore_exposes_file_in_open_subdirectory`.

**Symptom.** `restore` narrowed a project from 755 to 700. Another user's shell in `project/doc` read a restored file.

**Cause.** The narrowed directory counted as a guard of all existing subdirectories, unless its owner had changed.

**Fix.** Each narrowing that revokes a search permission is a bypassed barrier. An existing directory below it is restricted if it gets an entry or wider
access. New inodes for those directories would keep their modes, but cannot replace a directory with its other files in one step.

That missed a user who had entered before an earlier `chmod` or `restore`. So a private directory is also bypassed if its ownership has been assigned since
the snapshot, unless an unchanged directory above it excludes the same users. Its ctime cannot tell, because each new entry changes that. All of them
are bypassed for a directory that was moved since the snapshot.

**Cost.** Those directories have narrower modes than in the snapshot, and the command prints them. A repetition no longer widens them, because it does not
know who has one open. One further call for each existing directory of a private tree. Nodes of 0.4.0 cannot answer it. A user who has had a subdirectory open
since before the snapshot could read its files then, and can again.

**Test.** The case, and `admin/tests/cluster/restorations.rs`.
