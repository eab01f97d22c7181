# `ok-to-stop` and `status` ignored a broken link between two nodes

**Found by** a model tester, with `ok_to_stop_ignores_broken_link`: after the approved stop of the third node, no shard had a quorum.

**Cause.** Both used only what the administrator's machine reaches.

**Fix.** Each node reports the peers that it has not heard for 2.4 s, and the nodes of any site that it reaches only through a forwarder.
`status` names those that run, and `ok-to-stop` needs the link between the two remaining replicas.

**Cost.** A field in the status of a node.

**Test.** The case.
