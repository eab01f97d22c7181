# The lag omitted a file that was deleted through a shared name (partly open)

Found by a model tester.

**Symptom.** A job ran `mv f trash; rm trash` on a file in transit, deleted another file in the same way, and saved `f` again 17 s later. The loss of the site took
both versions, at a reported loss of 1 s.

**Cause.** A file counted as the successor of any that was deleted under the same last name, even if it was written before that deletion.

**Fix.** If a version has left a name in transit, only a file that was written after its deletion is its successor.

**Cost.** A loop of `rm f; mv tmp f` ships one more version. Files that exist at one time, and are then deleted through one name, can all cross the link.

**Open.** An unrelated file that is written after the deletion still counts (`lag_omits_file_deleted_through_reused_name`, an expected failure). A rename does not carry its
former name. The first attempt therefore kept each renamed version for the whole 30 s. It was undone: beside a loop that saves by rename and deletes, with one
`sync` a second, the lag in the simulator kept growing, to 172 s in 5 minutes. With the fix it stays under 20 s.

**Tests.** `a_moved_version_lasts_until_a_successor_that_was_written_after_its_deletion`; the case `lag_omits_file_deleted_through_shared_name`.
