# One clock that was ahead failed calls

**Found by** a model tester, with `clock_skew_starves_calls`: with one node 60 s ahead, writers of a busy mount got `EIO`.

**Cause.** A client may raise a node's clock by at most 10 s above its wall time. Beyond that, the node refused the call until it had heard the
timestamp from a peer. By then the mount's other calls had brought a newer one, so the node never caught up.

**Fix.** A request names the shard from which its timestamp came. The node asks that shard's leader, and then serves the request. It still
refuses a timestamp that no node confirms. Allowing a lead over the highest known timestamp was rejected: a client could then raise two nodes in
turn without limit.

**Cost.** One byte in each message, or two with a shard. While the hybrid clock is over 10 s ahead of a node's, a call to it can take one more round trip.

**Test.** `a_skewed_clock_delays_no_call`.
