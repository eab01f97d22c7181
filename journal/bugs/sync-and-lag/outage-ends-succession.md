# An outage or a clock step ended the need for a deleted input

Found by a model tester.

- **Symptom.** `sync` succeeded with the fragment of a successor, and without its input.
- **Cause.** The 30 s after a deletion were also measured as a difference of timestamps.
- **Fix.** Only the origin's aged position ends them.
- **Cost.** A point in the middle of a backlog has no aged position, and so counts all earlier deletions.
- **Test.** The case `outage_lets_sync_pass_deleted_input`, and `an_outage_of_the_origin_does_not_end_the_need_for_a_deleted_version`.
