# A mapped store undid another mount's truncation

Found by a model tester.

- **Symptom.** A file that was truncated to 4 bytes got its 3,000 bytes back.
- **Cause.** A write-back was logged as a write, which extends the new base in a rebase.
- **Fix.** It is marked in the log, and is clipped to the size at each replay.
- **Cost.** None.
- **Test.** `a_store_undoes_no_edit_of_another_handle`, `tests/cases/mapping_undoes_truncation.py`.
