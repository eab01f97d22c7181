# Unlocking a fenced file drops the locks of other processes

Found by a model tester.

- **Symptom.** Two jobs of one mount run as by `(flock -s 9; ...) 9>lock`. The mount stops for 10 s, within its lock lease, and a job of
  another mount opens the file with `O_TRUNC`. 15 s after one of the two has ended, that job gets an exclusive lock, while the other
  still holds its shared one (M15, M18). If neither ends, both keep their locks.
- **Cause.** The truncation mark has expired, so `TruncationExpired` fences the state, which stays dirty. At the release,
  `commit_edits` returns `LocksLost` from `check_not_fenced`. `repeat_call` takes that local error for an eviction, and
  `forget_locks` drops the registration of all the mount's locks on the file. Nothing renews or releases it.
- **Fix.** Only the reply of a node counts as an eviction. The release still reports the unsaved edits.
- **Cost.** None.
- **Test.** `a_release_on_a_fenced_file_keeps_the_locks_of_other_owners`, and `tests/cases/fenced_unlock_drops_other_lock.py`.
