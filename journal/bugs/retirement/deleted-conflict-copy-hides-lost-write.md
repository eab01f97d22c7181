# Deleting an incomplete conflict copy hid a lost write from retirement

Found by a model tester.

- **Symptom.** The lost site had run the equivalent of `gzip`, and its output was a conflict copy. After a survivor had deleted that copy, `site retire` did not save the input in `lost+found-SITE`.
- **Cause.** A local call recorded only the head version that it displaced. The copy gets its record in the call that deletes it, so it had no earlier state to record.
- **Fix.** A local call records each pending version that it overwrites, and that of a copy which it detaches and then deletes or overwrites.
- **Cost.** One more row for such a call.
- **Test.** `a_lost_version_counts_after_a_survivor_has_discarded_its_conflict_copy`, and `tests/cases/deleted_conflict_copy_hides_lost_write.py`.
