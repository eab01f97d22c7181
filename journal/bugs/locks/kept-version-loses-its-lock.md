# A writer's lock stopped excluding after its conflict copy was kept

Found by a model tester.

- **Symptom.** A job held `flock` on its log, whose version became the conflict copy. After `mv log.conflict-* log` the job
  saved there, and another mount got the lock too.
- **Cause.** The lock row stayed with the unlinked inode.
- **Fix.** The unlink adds the file's holders to the rows of its detached copies, and a holder's changes go to all rows that
  have it. A new holder registers where its handle continues. If another holder has a conflicting lock on the copy, the writer
  is fenced when it moves there. Moving the row was rejected: the handles that stay would lose their exclusion.
- **Cost.** A node does not know which version a holder reads, so every lock on the removed file covers its copies until it is
  released. A call that names a holder reads one more row.
- **Test.** `kept_version_loses_its_lock.py`, `a_lock_holds_on_the_kept_copy_until_its_release`,
  `a_writer_is_fenced_if_another_client_holds_its_lock_on_the_kept_copy`.
