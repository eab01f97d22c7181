# A node's restart makes reads of a dead mount's files fail (open)

Found by a model tester.

- **Symptom.** A mount with `O_RDWR` handles is killed, and a node is restarted 14 s later. Other mounts' `open` and `stat` of those files give `EIO` after 30 s, without effect. 0.4.0 does so too.
- **Cause.** Each new leader starts the holder's 15 s again, because it does not know when its predecessor last heard the holder. The 30 s of a waiting writer restart with the term.
  The answer to these calls, `FlushPending`, names no term.
- **Failed attempt.** The client restarted its 30 s when another node answered. A test in virtual time with two restarts still failed at 30 s. The leadership had probably returned to the same node
  between two answers, which are 5 s apart.
- **Fixes left to try.** Put the term into that answer, and let a planned handover pass on the silence. Both need a new message.
- **Test.** `tests/cases/leader_change_restarts_wait_for_dead_mount.py` is expected to fail.
