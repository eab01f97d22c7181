# A file that its own site had deleted returned after its writer's lease

Found by a model tester.

- **Symptom.** A writer's mount was paused for 140 s while another mount of its site deleted the file. The next save brought it back.
- **Cause.** The lease had expired and the record was purged, so a local delete looked like a remote one.
- **Fix.** Each purge logs the inodes that this site has unlinked, and a revival without a record first searches the log from
  the handle's last location check. Any miss ends in a revival, never in a dropped save.
- **Rejected.** Leases that never expire, or a mark only for expired ones: leases do not survive a change of leader. An error for
  every purged file would drop an edit that races a remote delete.
- **Cost.** About 9 bytes for each local delete, for 30 days. Without a bound the metadata would never shrink, so a mount that
  is silent for longer first revived the file. A review pointed out that the leader can tell when the log may be incomplete, so that save now fails with `ESTALE`.
- **Conflict copies.** A writer of a file with pinned copies can belong in one of them, so the log first omitted such files. It then had
  their last version, which missed the writers on an older one and those of a predecessor inode. It now has all inodes, the lineage and the
  first version of each copy, and applies the rule of a live handle. A writer that belongs in a copy got a new file beside that, until format 4
  added the inodes of the copies, in which such a writer now continues.
- **Test.** `deleted_file_returns_after_lease.py`, `deleted_file_with_copy_returns.py`, and `a_local_unlink_holds_after_the_purge_log_expires`,
  which also shows the error after 31 days. `deleted_newer_file_with_copy_returns.py`,
  `a_local_unlink_of_a_purged_file_holds_unless_the_writer_belongs_in_a_conflict_copy`.
  A model tester showed the new file beside a copy with `deleted_file_returns_beside_copy.py`.
