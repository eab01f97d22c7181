# Saves to an unlinked file were dropped although they could be read

Found by model testers, as two leads.

- **Symptom.** A file that a concurrent rename had rescued lacked what was saved after its local unlink. A reader on another
  mount missed such appends if it had just opened the file.
- **Cause.** Writers committed an unlinked file only while a second client had leased it. An open from the cache has no
  lease for 0.3 s, and a later merge is not known at all.
- **Fix.** They always commit, for as long as the record exists. The commit repeats the unlink, so it merges like a save
  from before that. Without this step it revived a file that another site had deleted too (`file_deleted_at_all_sites_returns.py`).
- **Failed first.** Sending each first open to the node made the leases exact, but cost a round trip in
  `repeated_reads_need_no_node`, and did not cover the rename.
- **Cost.** An unlinked scratch file costs as much as a named one: it is committed and replicated, and its `close` can fail.
- **Test.** `a_save_after_a_local_unlink_survives_a_remote_rename_that_arrives_after_the_close`,
  `a_reader_that_has_just_opened_a_cached_file_sees_the_appends_after_its_unlink`, `writer_of_unlinked_file_misses_save.py`.
