# The rollback of a handover overrode a forced writer

Found by a model tester.

- **Symptom.** A site was cut off during a handover, and root forced the new writer. After the partition the old one was the
  writer again, and a job lost 50 accepted bytes. The automatic rollback had introduced this.
- **Cause.** The rollback was an ordinary assignment with a new timestamp.
- **Fix.** It has the timestamp that directly follows that of its handover, so it supersedes nothing else.
- **Cost.** None.
- **Test.** `tests/cases/rollback_overrides_forced_writer.py`.
