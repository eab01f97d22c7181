# A node that was cut off in one direction kept its leaderships

**Found by** two model testers, with `one_way_cut_keeps_leadership`, `unreachable_leader_is_never_replaced` and recorded histories: calls
failed with `EIO` for as long as one node accepted or opened no connections, or one mount could not reach it.

**Cause.** Two nodes sent their Raft packets over one connection, so Raft worked while nothing else did. And only nodes used forwarders.

**Fix.** Each node sends on the connection that it has dialed, so a leader needs both directions. A client uses a forwarder as a node does.
The forwarder names the client's role, so a squashed root stays squashed, and a client reaches no further service.

**Cost.** The shared connection had saved a bare TCP acknowledgement for nearly every packet (`message-budget.md`); that was not measured
again. A forwarded call takes one more round trip in the site. A client pings a leader whose reply is overdue.

**Tests.** The cases, `raft_packets_do_not_reach_a_node_that_accepts_no_connections`,
`a_client_reaches_a_leader_through_another_node_with_its_own_rights`, `a_forwarded_call_gives_a_client_no_further_rights`.
