# A handle keeps the session that its thread had before `setsid`

Found by a model tester. **Open.** No fix was tried.

- **Symptom.** A process uses a descriptor, calls `setsid`, takes a lock and loses it. Its unsaved write through that descriptor is committed under the next holder's lock, without a conflict copy.
  So are its stores, if it receives the descriptor again after the loss and maps it.
- **Cause, by reading.** `File::set_thread` records the job only when the thread id changes, so the edit belongs to the former session. The order of writes may have the same gap.
- **Possible fix.** Look the job up in each call, or whenever that thread has taken a lock.
- **Tests.** The expected failures `write_after_setsid_escapes_lock` and `received_descriptor_escapes_lost_lock`.
