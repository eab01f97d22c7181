# The advice for a node of an added site that never starts did not work

Found by a model tester.

- **Symptom.** The runbook said to remove the node, and `status` to accept its loss. Both commands fail there.
- **Cause.** A site is founded by all its nodes, and has no leader before that.
- **Fix.** Both texts now exclude that case. The node has to start, on any machine with its address.
- **Cost.** None.
- **Test.** None: only texts have changed.
