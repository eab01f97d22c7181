# A reader missed saved bytes of a rotated, revived or unlinked file

Found by a model tester.

- **Symptom.** `fstat` and `read` on another mount kept showing the old content.
- **Cause.** A reader had no lease, so the record was purged. It did not ask for a revival unless the version changed. A
  writer never committed an unlinked file.
- **Fix.** Readers have [leases](../retirement/f17-private-file-recovered-in-root.md), and refresh a file without links. The
  writers of an unlinked file [commit](save-to-unlinked-file-is-dropped.md). Such a write has observed the unlink, so it does not revive the
  file, unless another site deletes it concurrently.
- **Cost.** Those commits are replicated, with their data if the other site still has the record.
- **Test.** `reader_misses_end_of_rotated_log.py`, `reader_misses_revived_file.py`,
  `unlinked_file_differs_between_mounts.py`, `the_clients_of_a_site_share_their_saves_to_an_unlinked_file`.
