# A range lock fenced a mapping that was used under `flock`

Found by a model tester, as a lead.

- **Symptom.** After the loss of its claim, a mapping was fenced although its stores were under a new exclusive lock on the whole file.
- **Cause.** That lock replaced the claim only if the mount had no lock on a range beside it.
- **Fix.** Further locks do not matter. A range lock alone still orders no stores.
- **Cost.** None.
- **Test.** `a_new_exclusive_lock_on_the_whole_file_replaces_a_lost_claim_beside_a_range_lock`.
