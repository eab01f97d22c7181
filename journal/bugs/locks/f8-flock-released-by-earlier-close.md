# Two mounts held one exclusive `flock`

Found by a model tester.

- **Symptom.** After open, `flock`, read, close, open and `flock`, a second mount got the lock too.
- **Cause.** The kernel's lock owner is the address of a `struct file`, which the next open reuses before the first handle's
  `RELEASE` arrives. That released all locks of the owner.
- **Fix.** Each locked range belongs to the handle that locked it last, and a release frees only its own ranges. That covers
  open file description locks.
- **Cost.** None.
- **Test.** `tests/cases/flock_released_by_earlier_close.py`.
