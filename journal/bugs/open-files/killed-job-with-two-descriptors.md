# A killed job with two descriptors overwrote a later save

Found by a model tester.

- **Symptom.** As [with one descriptor](killed-call-takes-effect-later.md): the write of a killed job, whose `close` waited for
  another site's data, replaced the saved result of its rerun.
- **Cause.** Only the sole writer of a file could abandon its edits. The first release kept its handle while it waited for the
  commit, so the second one also counted two writers.
- **Fix.** A handle that has abandoned its edits no longer counts as a live writer. Any other handle in its release still does,
  because it can be saving the stores to a mapping.
- **Cost.** None. As before, the killed process waits for up to 15 s for each descriptor.
- **Test.** `edits_are_discarded_once_all_writers_have_abandoned_them`, and the long case
  `tests/cases/killed_job_with_two_descriptors_overwrites_save.py`.
