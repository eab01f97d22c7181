# Edits of one lock holder were committed under the next holder's lock

Found by a model tester.

- **Symptom.** On full disks, a script under `flock` appended to a ledger and exited with status 0. Its record appeared after the next holder had read
  the ledger, and that holder's save erased it.
- **Cause.** A release waited for the write order, but went ahead after its error. Only the locked file was fenced. The [kept edits](../../kept-edits.md)
  of the files that the lock guards were retried as usual. If the kernel released the lock for a thread of unknown job, the write order skipped them without any error.
- **Fix.** After the write order, an exclusive release looks for unsaved edits that its jobs have made since they took the lock. It tries to save each file,
  and makes the rest conflict copies. A copy was given up on full disks, which would have lost the record too. It now has an editor of its own, needs no delegation, and is
  retried until there is space or the mount unlinks the file. It keeps `umount` and `pandofs sync` failing, as kept edits do.
- **A gap in that fix,** also found by a model tester. The release skipped edits whose failure `fsync` had reported, since no job relies on them. But they are retried
  for as long as their handle is open, so a service that kept its descriptor still changed the ledger under the next lock. The release now selects edits by the jobs that have made them.
  Their handle is fenced. Their copy gets no further attempt on full disks, because the job has had the error.
- **Not chosen.** Keeping the lock until the edits are saved would block every other job for as long as the disks are full.
- **What remains.** A copy needs the record of its file. If the file is replaced and purged while the disks are still full, only the job's next change tells of the loss.
- **Test.** `tests/cases/kept_edits_are_committed_under_next_lock.py`, `edits_under_a_lock_are_not_committed_under_the_next_one`.
  For the gap, `tests/cases/failed_sync_commits_under_next_lock.py` and `edits_under_a_lock_are_not_committed_after_a_failed_sync_and_the_release`.
