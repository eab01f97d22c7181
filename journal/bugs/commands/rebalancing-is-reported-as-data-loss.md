# Moving chunks were reported as lost

Found by a model tester.

**Symptom.** After three nodes were added, `status` advised deleting intact files. A regression of the fix of F76.

**Cause.** The audit probed only the new nodes of a chunk.

**Fix.** It also probes the previous ones, and then the new ones again.

**Cost.** A missing chunk is probed twice.

**Test.** The case `rebalancing_is_reported_as_data_loss`.
