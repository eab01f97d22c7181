# A marker appeared without the overwrite that preceded it

Found by a model tester.

- **Symptom.** A program overwrote a file and appended to a marker file. Both `close` calls failed in an outage. Afterwards the
  marker was saved, and the overwrite was only a conflict copy.
- **Cause.** The rejection of a failed overwrite, which is new in 0.5.0, did not reject the later edits of its job.
- **Fix.** It calls `reject_dependent_edits`, as a fence does.
- **Cost.** The later edits become conflict copies too.
- **Test.** The case `marker_outlives_failed_overwrite`.
