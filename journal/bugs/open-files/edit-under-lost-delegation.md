# An edit was accepted under a delegation that had ended

Found by a model tester.

- **Symptom.** After a pause of 0.3 s beside a child process, or of 10 s, a later overwrite became a conflict copy and `fsync` gave `EIO`.
  `conflicts resolve --keep this` on a writer's mount had the same result.
- **Cause.** An eviction is never reported, and edits only checked the level. An idle delegation was confirmed after the edit. A mount gets
  no recall for its own rename, so it did not learn that its writer continued in a copy with another holder.
- **Fix.** Edits and fills need a delegation that a request or uninterrupted polls have confirmed within 8 s, and since its idle mark and the
  removal of its file. A delegation with pages that can become dirty is never idle. After a gap in the polls, the mount confirms those at once.
- **Cost.** One round trip for the first edit after a `close`. In an outage, edits wait after at most 8 s, and so do the holder's page faults.
  At first those timed out, which killed the process in `outage_reverts_mapped_stores`. They now wait for the end of the outage.
- **Test.** `an_evicted_holder_accepts_no_edit_under_its_former_delegation`, and in `tests/cases`: `short_mount_pause_fences_writer.py`,
  `evicted_mount_fences_later_write.py`, `kept_copy_fails_writer_of_other_mount.py`.
