# F112: the search for a fallback looped on a rotated log

Found by a model tester.

**Symptom.** `site retire` and `incomplete recover` never ended after a log had been rotated twice.

**Cause.** A version that had occupied two paths was twice among the candidates, so the step to the next older one
returned the same version.

**Fix.** The candidates are deduplicated, so each step advances in a finite list.

**Cost.** None.

**Test.** The case `retire_hangs_on_rotated_log`.
