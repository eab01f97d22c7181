# A handle kept the session that its thread had before `setsid`

Found by a model tester.

- **Symptom.** A process used a descriptor, called `setsid`, took a lock and lost it. Its unsaved write through that descriptor was committed under the next holder's lock, without a conflict copy.
  So were its stores, if it received the descriptor again after the loss and mapped it.
- **Cause.** `File::set_thread` recorded the job only when the thread id changed, so the edit belonged to the former session. The scope of `write_order=session` was already looked up in each call.
- **Fix.** Each call looks up its job. A thread that has exited since its last call adds none.
- **The same mistake.** An orphan that called `setsid` after its lock was in no guarded session either. A lock now also guards the session that its process would get.
- **Cost.** A `getsid` call for each use of a handle, and two for a `read` or `write`. It was not measured.
- **Tests.** `write_after_setsid_escapes_lock`, `received_descriptor_escapes_lost_lock` and `setsid_after_lock_escapes_lock`.
