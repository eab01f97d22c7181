# A restoration changed a file outside its target

**Found by** a model tester, with `restore_changes_file_outside_target`.

**Symptom.** The owner and mode of another file changed, through a hard link that a user had made to it.

**Cause.** Any inode with equal content was reused, and got the attributes of the source.

**Fix.** Only the inode of the source is changed in place, and only if all its names are in the target. Any other file that differs is replaced.

**Cost.** A file with a hard link outside the target loses that link if it has changed.

**Test.** The case, and `admin/tests/cluster/interrupted_copies.rs`.
