# A restoration closed a directory to both of its groups

**Found by** a model tester, with `restore_closes_directory_to_both_groups`. Release 0.4.0 did not have it.

**Symptom.** After a `chgrp` and a new file, `restore` left a project of mode 770 at 700, and did not print that mode.

**Cause.** The directory was narrowed for the filling, and the new file then prevented the group of the snapshot.

**Fix.** Such a directory is skipped before any change, like one with another owner. A directory that stays narrowed is reported with its ownership.

**Cost.** The user must first run `chgrp`, or use `--delete`.

**Test.** The case.
