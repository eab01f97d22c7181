# Retirement undoes a `chgrp`, `ln` or widening `chmod` in flight

Found by a model tester.

- **Symptom.** Within 10 ms of the printed line, `chgrp` and `chmod u+x` were undone in 37 of 37 files, and `ln` gave an empty file in 5. An `mv` of the whole directory keeps the temporary names. No content is lost.
- **Cause.** The call has resolved the lost inode, and only a restriction of its mode is carried to the replacement.
- **Fix.** Open. The wait for [other calls in flight](bug-retirement-undoes-racing-change.md) makes the temporary names last 1 s, so that `mv` now meets them more often.
- **Cost.** None.
- **Test.** `tests/cases/retirement_undoes_other_calls_in_flight.py`, which is expected to fail.
