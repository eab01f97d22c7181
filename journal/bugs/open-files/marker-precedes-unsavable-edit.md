# A change is visible before another process's edit that cannot be saved (open)

Found by reading.

- **Symptom.** In a partition, a worker edits a file whose data has not arrived. Its parent creates a marker, which another mount sees without the edit.
- **Cause.** Such a file holds back only [its writers' processes, their descendants and its observers](../../write-order.md).
- **Why it is open.** A mount cannot see that the worker has told its parent. Holding back every call makes the changes of all users of
  the mount fail in a partition, which P8 and `tests/cases/unsavable_file_fails_other_users.py` forbid. No rule can meet both: without the message from the worker,
  the mount gets the same requests, and P8 requires the `mkdir` to succeed at once. Refusing the worker's `write` instead breaks P8 for an overwrite
  in a partition, and cannot foresee a full disk. Holding back ancestors or the same user would only move the boundary, and stop a workstation in a partition.
- **Attempts.** A model fixer built two, with each of which the case passed, and kept neither.
  - Holding back every call failed `unsavable_file_fails_other_users.py`: another user's `mkdir` gave `EIO` after 6.1 s.
  - Holding back the writer's ancestors failed the `mkdir` of a parent that had been told nothing, after 7.1 s. The marker still preceded the edit if the parent ran `mkdir` as a command.
- **Test.** `tests/cases/marker_precedes_unsavable_edit.py` fails.
