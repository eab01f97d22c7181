# A job was not told that another job's lost lock had rejected its stores

Found by a model tester. It came with the [guarded files](../../lost-locks.md), and was never released.

- **Symptom.** A job stored a count under its own lock, unlocked and created a marker, all with success. The count was only in a conflict copy.
- **Cause.** A loss rejects all unsaved stores of the lock's user. Once their copy was saved, the drop counted as reported, because the file's handles fail. But a job need not touch its mapping again.
- **Fix.** Rejected stores fail the next change of each job that has used their handles, also after the copy is saved.
- **Cost.** A job that has lost its own lock can get that one error after it has closed the lock's handle.
- **Test.** `tests/cases/lost_lock_drops_stores_of_other_job.py`.
