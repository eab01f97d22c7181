# `O_CREAT` that raced a symlink gave `EINVAL`

Found by a model tester.

- **Symptom.** In a loop beside another mount's `symlink`, 469 of 3,536 opens failed.
- **Cause.** The create found an entry that the kernel's lookup had not, and cannot open a symlink.
- **Fix.** It fails with `ESTALE`, and the kernel's one repetition finds that entry, even if it is gone again.
- **Cost.** None.
- **Test.** `tests/cases/create_racing_symlink_fails.py`.
