# A restoration fails beside a save by rename

**Open. Found by** a model tester, with `restore_fails_beside_save_by_rename`. Release 0.4.0 has it too.

**Symptom.** `restore` reports "the inode is deleted" for a file that a job saves by rename, and exits with status 1. The job's file stays.

**Cause** (by reading). `ReplaceEntry` names the inode that the command has listed, and the job has replaced that since.

**Possible fix,** not tried. Read the name again and repeat the replacement. That would delete a file which the undo snapshot lacks.
