# The estimated loss of a silent site was too small after a clock correction

Found by a model tester.

**Symptom.** A write of 35 s ago was reported as a loss of 11 s.

**Cause.** The estimate subtracted a timestamp that was ahead from the wall clock.

**Fix.** It is at least the time for which the other sites have not heard that site, by their monotonic clocks.

**Cost.** None. That time starts again at a failover.

**Test.** The case `estimated_loss_is_understated`.
