# Saves to an unlinked file were dropped although they could be read

Found by model testers, as two leads.

- **Symptom.** A file that a concurrent rename had rescued lacked what was saved after its local unlink. A reader on another
  mount missed such appends if it had just opened the file.
- **Cause.** Writers committed an unlinked file only while a second client had leased it. An open from the cache has no
  lease for 0.3 s, and a later merge is not known at all.
- **Fix.** They commit, for as long as the record exists. The commit repeats the unlink, so it merges like a save
  from before that. Without this step it revived a file that another site had deleted too (`file_deleted_at_all_sites_returns.py`).
- **Failed first.** Sending each first open to the node made the leases exact, but cost a round trip in
  `repeated_reads_need_no_node`, and did not cover the rename.
- **Failed second.** A file that was unlinked within 0.1 s of its creation, had never had content, and that no other client leased, was not
  committed. Each form of this exception lost saves (`rescued_empty_file_misses_saves.py`, `renamed_empty_file_misses_saves.py`,
  `rescued_scratch_file_misses_saves.py`, `truncated_file_misses_saves_after_unlink.py`). No local test is exact: a peer can see any creation before its unlink. So it is removed.
- **Full disks.** Its first removal was undone: while a peer was cut off, the tombstones of closed `tmpfile` files filled the disks, with no
  name left to truncate (`scratch_files_fill_cut_off_site.py`). Now the save of an unlinked file is refused while the disks are nearly full.
- **Cost.** An unlinked file costs as much as a named one: it is committed and replicated, counts as lag, and its `close` can fail. Each
  save with chunks asks three nodes for their free space. A long partition can leave `tmpfile` with `ENOSPC` until it ends.
- **Test.** `a_save_after_a_local_unlink_survives_a_remote_rename_that_arrives_after_the_close`,
  `a_reader_that_has_just_opened_a_cached_file_sees_the_appends_after_its_unlink`, `writer_of_unlinked_file_misses_save.py`,
  `a_save_to_a_file_that_was_unlinked_at_once_survives_a_remote_rename`, `unlinked_files_leave_space_for_named_ones_while_a_site_is_cut_off`.
