# `sync FILE` failed without a readable ancestor, or for an unreadable file

Found by a model tester.

- **Symptom.** It gave `EACCES`, although any user may run it.
- **Cause.** The mount served the command only on directories, and the command had to open the file.
- **Fix.** The mount serves it on a file too, and a file that cannot be opened is not flushed separately.
- **Cost.** None.
- **Test.** `tests/cases/sync_needs_readable_ancestor.py`.
