# A failover fenced a file that was once mapped

Found by a model tester.

- **Symptom.** A descriptor gave `EIO` after one node was paused, although its mapping had been saved and removed.
- **Cause.** Another mount got the claim from the new leader first, and a lost claim always fenced the file.
- **Fix.** It fences only with unsaved pages, or locks at the time of the loss. A first fix also counted later locks.
  Otherwise each watch, and the next write-back, ask for the claim
  again.
- **Cost.** None.
- **Test.** `tests/cases/mapped_file_fenced_by_failover.py`, `tests/cases/lock_fences_once_mapped_file.py`.
