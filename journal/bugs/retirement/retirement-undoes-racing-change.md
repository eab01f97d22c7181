# Retirement undid a save or `chmod` that raced it

Found by a model tester.

- **Symptom.** A file whose fallback had another owner or mode showed its old content or mode again after the call had succeeded.
- **Cause.** The rename of the replacement checked only the inode of its target.
- **Fix.** The rename carries a change token, taken from attributes that equal those from which the replacement was made. After a change, the temporary names are removed. At another survivor than the first, the change is concurrent with a rename over the file, and ends as that race always does: a save revives the file, but a `chmod` is lost, and an `mv` keeps the emptied inode. That remains open, and was seen once.
- **Cost.** `Rename` has a further field, in the protocol and in the library.
- **Test.** `a_change_that_races_the_replacement_of_a_lost_file_is_kept` and `tests/cases/retirement_undoes_racing_save.py`.

## Calls in flight

A second model tester showed that a call can resolve the name before the rename, and reach the lost inode after it. The command
now waits 1 s after each transfer. It then restricts the replacement by a changed mode, prints the file again if
`NAME.lost-INODE` stays, and removes the temporary name of a file that was deleted. That limits such files to about 1,000 a
second. The tests are `a_call_in_flight_during_the_replacement_of_a_lost_file_is_kept` and
`tests/cases/retirement_undoes_call_in_flight.py`. The first test above now accepts a save in the printed file.
