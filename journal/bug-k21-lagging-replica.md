# `status` showed a lagging replica as up

**Found by** a simulator seed (`restart-verification.md`), and then documented as a limit. One more failure would have stopped writes.

**Cause.** Only a replica's own state was reported, and it does not know that it lags.

**Fix.** A leader measures how long each follower takes to store what was committed at one time. Above 2 s, `status` lists the node as
`catching up`, and its shards as one failure from losing the leader.

**Cost.** An overloaded site can now be reported as degraded.

**Test.** `lagging_replica_is_reported`.
