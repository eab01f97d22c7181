# An overlapping handover discarded an accepted write

Found by a model tester.

- **Symptom.** Two handovers at two sites both succeeded. A write at the target of the first was accepted, and its `close` gave
  `EROFS`.
- **Cause.** The second had not seen the end of the first, and let only the original writer commit.
- **Fix.** During a handover every site can commit under its existing delegations. The recall covers all sites anyway.
- **Cost.** None.
- **Test.** `tests/cases/overlapping_handover_discards_accepted_write.py`.
