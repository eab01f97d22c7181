# A repeated restoration narrows a subdirectory

**Found by** a model tester, with `repeated_restore_narrows_subdirectory`. It is a regression of [the fix for open subdirectories](restore-exposes-file-in-open-subdirectory.md).

**Symptom.** `home` had the mode 750, and was deleted and restored. A second `restore` gave `home/src/lib` 750 instead of 755, and printed that path.

**Cause.** The first restoration creates `home` with 700, and then assigns its mode. Any assignment since the snapshot counted as an opening, because a
directory has only its current one, and 700, 750 could not be told from 700, 755, 750.

**Fix.** Only a narrowing can hide that a user was admitted. A change that excludes nobody now names the last one that did, and the header stores that with the
timestamp of the change. It counts only while that change is the only current one. So a race, a union or a node of 0.4.0 leads to the earlier rule.

Trusting each directory that is newer than the snapshot would have brought the leak back. A record of the widest access would have to be complete, also across an upgrade.

**Cost.** Up to 30 bytes in the header of a directory that has had such a change.

**Test.** The case, and `a_subdirectory_is_restricted_only_if_its_parent_has_admitted_further_users`.
