# A wait for a lock could continue as another thread

Found by reading.

- **Symptom.** None was observed.
- **Cause.** `wait_for_lock` read the handle's thread after a suspension, during which another call can set it.
- **Fix.** It reads the thread first, and sets it before each attempt.
- **Cost.** None.
- **Test.** `a_wait_for_a_lock_keeps_its_thread_while_another_uses_the_handle`.
