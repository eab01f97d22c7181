# An open with `O_TRUNC` drops the lock of another process

Found by a model tester.

- **Symptom.** Jobs on several mounts take turns as by `(flock 9; ...) 9>lock`, without a fault. About one in ten gets `EIO` from `open` or the lock,
  and jobs wait for over 10 s. In some runs a holder lost its lock, and others took it while that holder was still running (M15, M18).
- **Cause.** From reading: `send_truncation` names the mount's lock holder, as a commit does. A release waits only for dirty states, so it can
  overtake that call. The node then answers `LocksLost`, and `observe_error` fences the file. It also forgets the current registration,
  which can be that of the next holder. Nothing renews that lock, so it expires after 15 s.
- **Suggested fix.** Act on `LocksLost` only if the call named the current registration, and otherwise repeat the call.
- **Test.** `tests/cases/truncating_open_drops_lock.py`.
