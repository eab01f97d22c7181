# `status` claimed that calls fail when only its own machine was cut off from a leader

Found by a model tester.

- **Symptom.** It printed "no leader, so calls fail and replication stops", while all calls succeeded.
- **Cause.** The line stated a conclusion. `status` only knows that no leader has answered it, which is how `UNAVAILABLE` is documented.
- **Fix.** The line states that observation.
- **Cost.** A script that matches the text has to change. The JSON fields are the same.
- **Test.** `tests/cases/status_misreports_unreachable_leader.py`.
