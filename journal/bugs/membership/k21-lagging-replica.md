# `status` showed a lagging replica as up

**Found by** a simulator seed (`restart-verification.md`), and then documented as a limit. One more failure would have stopped writes.

**Cause.** Only a replica's own state was reported, and it does not know that it lags.

**Fix.** A leader measures how long each follower takes to store what was committed at one time. Above 2 s, `status` lists the node as
`catching up`, and its shards as one failure from losing the leader.

A model tester then found that `ok-to-stop` still approved a stop beside such a node, because a follower applies entries before they are durable.
It now also refuses if a remaining replica lags, or if its recent writes took 2 s longer than those of the stopping node.

**Cost.** An overloaded site can now be reported as degraded, and delays a rolling restart.

**Tests.** `lagging_replica_is_reported`, `ok_to_stop_ignores_lagging_replica`.
