# A node restart made a mapped, unlinked file raise `SIGBUS`

Found by a model tester.

- **Symptom.** After a leader change, `pread` of a mapped scratch file gave `EIO`, and an access to the mapping `SIGBUS`.
- **Cause.** The record was purged under the handle, so the claim could not be restored, which counted as its loss.
- **Fix.** [Leases](../retirement/f17-private-file-recovered-in-root.md) keep the record. The claim on a purged file is restored
  too, since no other client can acquire it.
- **Cost.** None beyond the leases.
- **Test.** `unlinked_mapping_fenced.py`, `a_reader_keeps_its_record_through_leader_changes_and_releases_it_at_its_close`.
