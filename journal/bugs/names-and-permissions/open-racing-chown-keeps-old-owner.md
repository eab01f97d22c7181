# A handle whose open raced a `chown` kept the old owner

Found by a model tester.

- **Symptom.** The new owner's `fchmod` gave `EPERM` in 203 of 400 rounds.
- **Cause.** The change came between the kernel's lookup and the open, so the mount got no refresh, or answered it before it had a handle. An open compared only the size with the kernel's.
- **Fix.** An open also compares the ownership, and reads the attributes again if a recall has overtaken it.
- **Cost.** The first open after a change of owner or mode reads the kernel's back, through a control descriptor.
- **Test.** `tests/cases/open_racing_chown_keeps_old_owner.py`.
