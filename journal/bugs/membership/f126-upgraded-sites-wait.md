# F126: upgraded sites exchanged nothing until the last one was upgraded

Found by a model tester.

**Symptom.** The changelog promised an exchange once both sites were upgraded.

**Cause.** An upgrade stops all nodes of a site, which then holds its writes until every other site has confirmed its
history. A site of the earlier release cannot answer.

**Fix.** The upgrade steps now include `site resume`, and the runbook has the same steps as the changelog. An upgrade
cannot imply that command: the disks that the new release opens first can themselves be a restored backup.

**Cost.** One more step.

**Test.** The case `upgraded_sites_exchange`, which now runs that step. It tests the steps, and no code
has changed: 0.2.0 passes it too.
