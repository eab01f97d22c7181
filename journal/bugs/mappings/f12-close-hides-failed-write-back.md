# `close` succeeded after mapped pages were dropped

Found by a model tester.

- **Symptom.** A child's implicit `close` during an outage consumed the error. The writer's own `close` then succeeded
  without the pages.
- **Cause.** The kernel marks a refused page as clean, and the mount did not record the refusal.
- **Fix.** A refused write-back fails every later `fsync` and `close` of the writable handles that were open. So does a
  fence, even without unsaved edits.
- **Cost.** None.
- **Test.** `a_refused_write_back_fails_the_close_of_each_writer`, `tests/cases/close_hides_failed_write_back.py`.
