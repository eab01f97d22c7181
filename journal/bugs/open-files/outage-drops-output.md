# An outage dropped the output of a successful job

Found by a model tester.

- **Symptom.** A shell's redirection, a `munmap` or a kill ended the last handle in an outage. The job's rename and marker then
  succeeded, and replaced a good result by an empty file.
- **Cause.** Edits were discarded with the last writable handle, although nobody sees the error of those closes.
- **Fix.** They are [kept and retried](../../kept-edits.md), and stay in the write order. A drop that no call has reported fails the job's next change.
- **Cost.** After a failed `close` on full disks, that session's changes fail until there is space or the file is removed.
- **Test.** `the_edits_of_a_dropped_handle_outlast_an_outage_and_precede_a_rename`, `a_marker_fails_once_after_an_unreported_drop`, and in `tests/cases`:
  `outage_drops_output_of_successful_command.py`, `outage_drops_stores_before_marker.py`, `marker_outlives_log_of_killed_job.py`, `full_disk_drops_output_before_rename.py`.
