# A writer saved nothing if its conflict copy was changed before it was kept

Found by a model tester.

- **Symptom.** After `chmod -R` and `resolve --keep this`, a job's `fsync` succeeded and no file had its line.
- **Cause.** The `Lineage` row listed only the copies that the deleting call itself pinned.
- **Fix.** A writer searches the detached copies in the file's record, which every pin of every site lists. It does so only
  after a local unlink, so a remote delete still leads to a revival.
- **Failed first.** Listing each local pin in the `Lineage` row missed those of other sites and of commit groups.
- **Cost.** A call of a writer on a deleted file reads the record of each detached copy.
- **Test.** `pinned_copy_loses_its_writer.py`, `changed_copy_loses_its_writer.py`,
  `a_writer_continues_in_a_kept_copy_that_another_site_has_pinned`.
