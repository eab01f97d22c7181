# F118: concurrent commands lost revocations and nodes

Found by a model tester.

**Symptom.** Parallel `certificate revoke` or `node add` commands all succeeded, but only some changes remained.
`certificate export` then panicked.

**Cause.** Each process rewrote a file from the copy that it had loaded at its start.

**Fix.** Every command that uses the authority or changes the cluster file locks the certificate directory before it
loads anything. The export of a node that the file lacks is an error.

**Cost.** Those commands run one at a time in one directory.

**Test.** The cases `concurrent_revocations_are_lost` and `concurrent_node_add_loses_node`.
