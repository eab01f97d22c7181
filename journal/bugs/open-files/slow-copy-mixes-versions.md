# One copy_file_range returns bytes of two versions

Found by a model tester.

- **Symptom.** Another mount rewrites a file of 8 MiB, while a process on the copier's mount calls `stat` on it. 24 of 140 calls copied bytes of two
  versions, some within 0.05 s. C21 allows that only after a wait of 1 s. None of 78 calls of `read` did.
- **Cause.** By reading: `wait_for_read_calls` counts a call as ended once its thread has slept for 3 ms while no page is being filled. A copier sleeps
  in each write to its target, so the move does not wait for it.
- **Suggested fix.** Count a sleeping thread as running while its system call is still `copy_file_range`.
- **Test.** `tests/cases/slow_copy_mixes_versions.py`, an expected failure.
