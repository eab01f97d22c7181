# A user's write kept the set-user-ID bit if root wrote next

Found by a model tester.

- **Symptom.** A file that another mount had just made set-user-ID kept the bit with a user's bytes.
- **Cause.** Edits are committed in the name of the last writer, and root's commit clears no bit.
- **Fix.** A writer with `CAP_FSETID` does not replace one without it while edits are unsaved.
- **Cost.** None.
- **Test.** `tests/cases/root_write_keeps_set_uid.py`.
