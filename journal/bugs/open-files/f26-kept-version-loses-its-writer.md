# After `resolve --keep this`, that version's writer saved nothing

Found by a model tester.

- **Symptom.** A job's open log had become a conflict copy. After a user had kept that copy, the job's `fsync` succeeded
  and no file had its line.
- **Cause.** The rename unlinks the inode that the job has open, although the job's version lives on as the copy.
- **Fix.** After a local delete, a writer on the line of a [pinned copy](pinned-copy-loses-its-writer.md) continues there,
  [with its locks](../locks/kept-version-loses-its-lock.md). Other handles stay on the unlinked file.
- **Cost.** Writers send their base when they refresh or locate a file.
- **Test.** `kept_version_loses_its_writer.py`, `kept_version_loses_later_saves.py`,
  `only_the_writers_of_a_conflict_copy_continue_in_it_after_its_file_is_removed`.
