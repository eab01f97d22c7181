# `node add` refused the address of a removed node

**Found by** a model tester, who followed the runbook to use a machine again.

**Cause.** A removed node stays in the cluster file, whose addresses must be unique.

**Fix.** If only removed nodes of the same site have the addresses, `node add` appends the node with `reuses_addresses = true`. A process with that file no longer dials
the removed node, which made commands print warnings. One with an older file fails in the handshake, because a certificate names its node.

**Cost.** Earlier releases refuse a cluster file with that key.

**Test.** The cases `removed_node_keeps_its_address` and `reused_address_causes_certificate_warnings`.
