# A revived marker preceded its data

Found by a model tester.

- **Symptom.** A job wrote `data`, and then saved `status`, which another site had deleted. A reader found the new status and the old data.
- **Cause.** A revival cannot join a transaction. After the refusal of the group, it was sent at once, and the other files only later.
- **Fix.** The files of that group are committed in the order of their last edits, up to the first failure. If the revived file and another
  were written in turn, the one with the earlier last edit is still visible for one commit without the other's earlier edits. A revival with the old
  content, followed by the whole group, would be exact, but this site need not hold the chunks of that content.
- **Cost.** At most one further commit for each revival.
- **Test.** `tests/cases/revived_marker_precedes_data.py`.
