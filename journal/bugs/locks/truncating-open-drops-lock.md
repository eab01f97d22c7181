# An open with `O_TRUNC` drops the lock of another process

Found by a model tester.

- **Symptom.** Jobs on several mounts take turns as by `(flock 9; ...) 9>lock`, without a fault. About one in ten gets `EIO` from `open` or the lock,
  and jobs wait for over 10 s. In some runs a holder lost its lock, and others took it while that holder was still running (M15, M18).
- **Cause.** `send_truncation` names the mount's lock holder, as a commit does. A release waits only for dirty states, so it can
  overtake that call. The node then answers `LocksLost`, and `observe_error` fences the file. It also forgets the current registration,
  which can be that of the next holder. Nothing renews that lock, so it expires after 15 s.
- **Related bugs.** A developer found these by reading, and showed them in the simulator.
  - A release also overtakes a commit for which it does not wait, such as one of abandoned edits, with the same effect.
  - An evicted client has no registration, so a call that it built after the fence named no holder, and the node accepted it.
    A truncation that had waited for another client's mark then erased the next holder's saved bytes. A commit to a file that another
    site had deleted revived it with the evicted holder's edits.
- **Fix.** `LocksLost` fences the file only if the call named the current registration. Otherwise a commit is flushed again, and a
  truncation is repeated once without a holder. Each attempt of a truncation or a revival first checks that the state is not fenced.
- **Cost.** One more round trip for a call that a release overtakes. No format or protocol changes.
- **Tests.** `tests/cases/truncating_open_drops_lock.py`, and in `crates/client/tests/cluster/locks.rs`:
  `a_release_that_overtakes_a_truncation_fences_no_handle`, `a_commit_that_names_a_released_holder_keeps_the_next_lock`,
  `an_evicted_client_cannot_truncate` and `an_evicted_client_cannot_revive_a_file`.
