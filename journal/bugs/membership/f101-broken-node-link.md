# A broken link between two nodes stopped replication between their sites

**Found by** a model tester, with `broken_node_link_stops_replication`: with one of 36 pairs of nodes cut, two sites merged nothing of each other.

**Cause.** A shard's stream had one path, and a merge needs all shards. A third site relays only if the topology leaders lose contact.

**Fix.** Calls between sites use a forwarder too, which is a replica of the shard at either site. It is used only while a direct ping fails and no
direct call is answered. A call in flight is not repeated for it, so a slow link gets no duplicates.

Asking a third site to relay a stalled origin was rejected: it helps neither two sites nor a node that has lost its whole WAN route, and sends
the streams of all shards twice.

**Cost.** One ping for each 1.4 s in which calls to a node of another site are overdue. Two leaders that both lack a WAN route would need
two forwarders, which is not implemented.

**Test.** `streams_avoid_a_broken_link_and_a_node_without_a_wan_route`.
