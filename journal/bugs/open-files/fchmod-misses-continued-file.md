# `fchmod` missed the file in which its descriptor continued

Found by a model tester.

- **Symptom.** `fchmod` succeeded, but the kept copy or the revived file that the descriptor then used had the old mode.
- **Cause.** `SetAttributes` has neither the base nor the `opened_at` of a handle. So the node finds no kept copy, and no
  revival that is older than the last change of the deleted record.
- **Fix.** If the reply has no links and the file is open, the client locates the state, and repeats the call where that
  has moved. The deleted record gets the change too.
- **Remains.** By reading, `fsetxattr` and `fremovexattr` have the same gap, as their replies have no link count.
- **Cost.** One more call for each attribute change of an open, unlinked file.
- **Test.** `kept_copy_misses_fchmod.py`, `unlinked_save_hides_revival.py`.
