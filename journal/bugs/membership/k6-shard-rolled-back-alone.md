# K6: a shard that went back in time alone was not detected

Found by a model tester.

**Symptom.** After a restore from node backups of different times, or after `accept-loss` with a real loss, the healthy
sites became read-only and `status` told to retire them. If the site was cut off meanwhile, it was accepted, and
orphaned files at its peers.

**Cause.** Each shard was compared only with other sites. A shard took its position in each stream from the topology
shard, and so claimed items that it had lost; the sender then blamed itself, and kept that verdict after the retirement
of the peer.

**Fix.** The polls spread the greatest commit timestamp of each shard, and all shards store them. A leader whose shard
lacks a stored value marks it as rolled back, moves no watermark, merges nothing, and refuses its site. A retired peer
no longer counts in the continuity checks. Blaming the receiver whenever the sender has passed its verification was
rejected: it misses the site that is cut off.

**Cost.** One row of 9 bytes for each shard, rewritten up to four times a second while the site commits, and one more
poll after a change of the topology leader. With other sites, `accept-loss` that loses a commit now always ends in
retirement.

**Test.** The cases `restore_makes_healthy_sites_read_only`, `accepted_loss_blames_healthy_site` and
`restore_ships_inconsistent_logs`.

`bugs/membership/shard-loses-its-last-commits.md` covers the commits that no other shard has recorded yet.
`bugs/membership/only-site-continues-after-rollback.md` covers a cluster of one site.
