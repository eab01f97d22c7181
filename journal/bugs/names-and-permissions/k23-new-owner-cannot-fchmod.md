# A new owner's `fchmod` fails with `EPERM` (open)

Found by reading the documented limits.

- **Symptom.** After another mount's `chown`, the new owner's `fchmod` on an earlier descriptor fails until a call such as
  `fstat`.
- **Cause.** The kernel decides by the owner that it has cached, even if that has expired. The call fails at once while
  the mount is stopped with `SIGSTOP`, so it sends no request.
- **Fix.** None. No FUSE notification sets an owner. Mounting without `default_permissions` was tried on Linux 7.3, and made the case
  pass. But any user could then open another's FIFO of mode 0600, for which the kernel sends no request, and also link such a file and
  pass `access` (the control of `squashed_root_opens_fifo.py`). That is worse than this error.
- **Test.** `new_owner_cannot_fchmod.py`, which is expected to fail.
