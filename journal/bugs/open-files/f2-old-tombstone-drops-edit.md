# An earlier local unlink made a remote delete drop a saved edit

Found by a model tester.

- **Symptom.** A save that raced another site's delete succeeded and was lost, if this site had once removed any name of
  the file.
- **Cause.** Any tombstone of this site counted as the local removal of the last name, also one that a merge had
  overruled.
- **Fix.** A merge that deletes a record with several tombstones writes a `RemoteUnlink` row. A record with one tombstone
  needs none, so an ordinary delete writes nothing more.
- **Cost.** A new site-local row.
- **Test.** `old_tombstone_drops_racing_edit.py`, `old_tombstone_discards_edit.py`,
  `an_overruled_local_unlink_drops_no_save`.
