# Saves to an unlinked file were dropped although they could be read (partly open)

Found by model testers, as two leads.

- **Symptom.** A file that a concurrent rename had rescued lacked what was saved after its local unlink. A reader on another
  mount missed such appends if it had just opened the file.
- **Cause.** Writers committed an unlinked file only while a second client had leased it. An open from the cache has no
  lease for 0.3 s, and a later merge is not known at all.
- **Fix.** They commit, for as long as the record exists. The commit repeats the unlink, so it merges like a save
  from before that. Without this step it revived a file that another site had deleted too (`file_deleted_at_all_sites_returns.py`).
- **Failed first.** Sending each first open to the node made the leases exact, but cost a round trip in
  `repeated_reads_need_no_node`, and did not cover the rename.
- **Open.** A file that was unlinked within 0.1 s of its creation, has never had content, and that no other client leases, is not committed
  (`rescued_scratch_file_misses_saves.py`, expected to fail), so by reading a reader can also miss its saves in those 0.3 s. The
  time limit came later (`rescued_empty_file_misses_saves.py`). It first took the removal of any name, as by an early rename, and
  now takes the last (`renamed_empty_file_misses_saves.py`, found by a model tester). No local test is exact: a peer can see any creation before its unlink.
  Committing it too was tried and undone: while a peer was cut off, the
  tombstones of closed `tmpfile` files filled the disks, with no name left to truncate (`scratch_files_fill_cut_off_site.py`,
  `the_record_of_an_anonymous_file_gets_no_data`).
- **Failed third.** `1ad01fdc` committed it, and refused the saves of unlinked files on nearly full disks. That closed the race. But a model
  tester showed that the refusal failed SQLite and the calls of all users (`nearly_full_site_refuses_small_temporary_files.py`,
  `deleted_log_blocks_nearly_full_mount.py`), and that a smaller peer filled anyway (`scratch_files_fill_connected_peer.py`). Temporary
  data also crossed the WAN while a third site was cut off (`scratch_files_fill_link_beside_cut_off_site.py`). So it was undone.
- **Failed fourth.** The exception applied only on nearly full disks, or if the last ended generation was 5 s old. Those three cases passed, but
  8 of 25 renamed files were still empty without a partition, on a busy machine, and 25 of 25 while a third site was cut off.
- **Rejected, by reading.** Holding a creation back from the stream for 0.1 s delays every later operation of its shard, and a cut or a partition can still separate it from the unlink.
  Keeping the edits in the mount until all sites have answered the unlink needs unbounded memory in a partition. Making `close` wait for that puts the WAN into each temporary file, against P8.
- **Not tried.** Committing it, but neither fetching the version nor counting it as lag until a merge gives the file a name. The disks of its
  own site would still fill in a partition.
- **Cost.** Any other unlinked file costs as much as a named one: it is committed and replicated, and its `close` can fail.
- **Test.** `a_save_after_a_local_unlink_survives_a_remote_rename_that_arrives_after_the_close`,
  `a_reader_that_has_just_opened_a_cached_file_sees_the_appends_after_its_unlink`, `writer_of_unlinked_file_misses_save.py`.
