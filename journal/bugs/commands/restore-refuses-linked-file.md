# `restore` refused a hard-linked file that would fit

**Found by** a model tester.

**Symptom.** Near a quota, a changed file with two names was not restored.

**Cause.** Replacing the first name frees nothing, so the quota needed room for both versions.

**Fix.** If all names of the file are about to get the new inode, the call says so, and the node counts the old file as removed. One transaction for
all names was rejected, because a transaction does not read its own writes, and a file can have thousands of names.

**Cost.** Until the last name is replaced, the usage can exceed the quota by the size of the old file. An interrupted command leaves that excess.

**Test.** `a_file_with_several_links_needs_no_room_for_both_versions` in `admin/tests/cluster/restorations.rs`.
