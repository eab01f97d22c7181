# `sync` and `fsck` waited for a retired site after many node replacements

Found by a model tester.

- **Symptom.** After nine replacements in a site of three nodes, 21 of 60 calls of `sync` timed out.
- **Cause.** A new process asked three nodes of the cluster file a second, most of them removed. So the query for retired sites timed out.
- **Fix.** That query asks all listed nodes for the map once a quarter of its timeout has passed.
- **Cost.** One request to each node of a site that is slow to answer.
- **Test.** `tests/cases/commands_fail_after_node_replacements.py`.
