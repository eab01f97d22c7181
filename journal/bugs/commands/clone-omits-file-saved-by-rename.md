# A clone omitted a file that was saved by rename

**Found by** a model tester, with `clone_omits_file_saved_by_rename`. Release 0.4.0 has it too.

**Symptom.** Jobs saved files by rename. Of 40 clones, 4 lacked such a file and exited with 0. Of 40 diffs, 14 listed one as deleted.

**Cause.** The commands list a directory and then read its inodes. They took a deleted inode for a deleted name.

**Fix.** They look the name up again, until they have read a file or the name is absent. After 1,000 replaced files, the command reports a failure.

**Test.** The case, and `a_clone_has_a_file_that_a_rename_replaces_at_any_step`.
