# K25: connections outlived their certificates, and new processes missed revocations

Taken from the documented limits.

**Symptom.** A connection stayed open after its certificate had expired. A program on the client library never learnt of
a revocation.

**Cause.** Only the handshake checked the expiry, and only nodes and mounts polled for lists.

**Fix.** A connection closes at the expiry, and every handshake delivers a newer list. A process that reaches no node
which knows of a revocation cannot learn of it.

**Remains.** `isolated_mount_accepts_revoked_nodes` shows that, and is expected to fail. The mount's files and every answer that it gets are those of a
cluster without the revocation, in which a site that is cut off must serve it. Lists that expire would only bound the time, and would stop such a site.

**Cost.** A cluster whose certificates expire now stops at once, and not at its next reconnection.

**Test.** `a_connection_ends_when_its_certificate_expires` and the case `retired_site_accepts_writes`.
