# A retired site could make the survivors read-only

Found by a model tester.

**Symptom.** Each side of a partition had retired the other. Once the link returned, both refused writes, and `status`
was healthy.

**Cause.** A site honoured the reports of sites that it had retired.

**Fix.** It ignores them, so each side continues as a cluster of its own. `sync` fails if no site counts as active.

**Cost.** None.

**Test.** The case `mutual_retirement_counts_as_healthy`.
