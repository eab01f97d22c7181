# `site retire` could not finish beside a lag between the survivors

Found by a model tester.

**Symptom.** It ran into its timeout under a steady lag of 17 s.

**Cause.** Each round waited only 10 s, and the next one took a newer position.

**Fix.** The waits last until the deadline of the command.

**Cost.** None.

**Test.** The case `retire_waits_for_survivor_backlog`.
