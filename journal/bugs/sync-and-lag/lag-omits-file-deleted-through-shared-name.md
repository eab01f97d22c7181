# The lag omitted a file that was deleted through a shared name (open)

Found by a model tester.

**Symptom.** A job ran `mv f trash; rm trash` on a file in transit, deleted another file in the same way, and saved `f` again 17 s later. The loss of the site took
both versions, at a reported loss of 1 s.

**Cause.** A file counts as the successor of any that was deleted under the same last name, even if it was written before that deletion.

**Two attempts, both undone.** A rename does not carry its former name, so the first kept each renamed version for the whole 30 s. Beside a loop that saves by
rename and deletes, with one `sync` a second, the lag in the simulator kept growing, to 172 s in 5 minutes.

The second accepted as the successor of a renamed version only a file that was written after its deletion. That passed the first case below, but not the second.
And a model tester found that [the lag then grew without bound](renamed-scratch-files-fill-link.md) beside a plain rotation of checkpoints.

**Tests.** The cases `lag_omits_file_deleted_through_shared_name` and `lag_omits_file_deleted_through_reused_name`, both expected failures.
