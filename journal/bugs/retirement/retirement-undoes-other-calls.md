# Retirement undoes a `chgrp`, `ln` or widening `chmod` in flight

Found by a model tester.

- **Symptom.** Within 10 ms of the printed line, `chgrp` and `chmod u+x` were undone in 37 of 37 files, and `ln` gave an empty file in 5. An `mv` of the whole directory keeps the temporary names. No content is lost.
- **Cause.** The call had resolved the lost inode, and only a restriction of its mode was carried to the replacement.
- **Fix.** After the wait for [calls in flight](retirement-undoes-racing-change.md), the replacement also takes over changed extended attributes. If one user owns both inodes, it takes over the group and the owner's bits that were set since the printed line. A new link is transferred in the next round. Temporary names that have moved together are removed in their new directory.
- **Cost.** About four more calls for each replaced file, and one more round after an `ln`. That round can undo a `chown`, `chgrp` or change of extended attributes that the restored file got since the first one.
- **Remains.** A `chown`, and new bits for the group or others, are not taken over, because they could expose the old content. A temporary name that moves alone stays, as two did in one of five runs.
- **Test.** `tests/cases/retirement_undoes_other_calls_in_flight.py`, and `a_change_that_races_the_replacement_of_a_lost_file_is_kept`.
