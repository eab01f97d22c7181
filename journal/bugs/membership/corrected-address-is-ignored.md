# A node with a corrected address stayed dead, and `status` was healthy

Found by a model tester.

- **Symptom.** After a second `node add` with the right address, the node ran but got no replica. `status` counted it as up.
- **Cause.** Each process kept the first address of a node for its lifetime. `status` reported a dead node only if it did not
  answer the command either.
- **Fix.** A peer without a connection is replaced when its address changes. `status` reports a node that answers and counts as
  dead.
- **Cost.** A lookup of the address for each request to an unconnected node.
- **Test.** `tests/cases/unused_node_counts_as_healthy.py`.
