# `F_SETLK` on a free range gave `EAGAIN`

Found by a model tester, by reading.

- **Symptom.** It failed, and `F_GETLK` reported a lock, while another mount was paused during a delegation.
- **Cause.** A delegation that was not returned within 2 s counted as a conflict.
- **Fix.** Both calls wait until it is returned or its lease has ended, and fail with `EIO` after 30 s. A blocking call
  waits interruptibly.
- **Cost.** A non-blocking call can take 15 s after a mount has died.
- **Test.** `a_delegation_that_is_returned_late_is_no_conflict`.
