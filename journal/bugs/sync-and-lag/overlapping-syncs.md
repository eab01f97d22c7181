# Overlapping `sync` calls made a site fetch every version

Found by a model tester. A regression of the second fix of F63.

**How it showed.** A job saved 8 MiB each second on a link of 20 Mbit/s, and one `sync` started each second. 45 of 60 timed
out after 60 s, and the lag grew to 105 s.

**Cause.** A plan fetched one version for each awaited position. More calls collected meanwhile, so each plan was longer than
the last.

**First fix.** An awaited version serves the earlier positions of its inode if it is at least as large as their versions, and the
origin's next change did not enlarge the file. It is then no prefix of a running rewrite. The earlier positions stay in a gap.
The first attempt required the next change to empty the file. It changed nothing: a quick rewrite publishes no empty version.

**What remained.** Saves by rename give each version its own inode, often on another shard, so each call still ships one: 38 of 60 timed
out. By reading, the same holds if each rewrite is larger than the last. Rejected on paper: skipping a version that a rename has
replaced. Its shard cannot tell whether the successor was truncated before it arrived, and `sync` would then succeed without either.

**Fix.** Only the oldest waiting `sync` gets its own versions. Later ones share a barrier, which is safe since
[lifetimes](lag-omits-rewritten-file.md) protect a successor that is truncated. A `sync` now tells only the topology leader of its origin, whose
gossip carries the oldest position. So all shards agree on it, and a lost announcement costs time, not data.

**Cost.** A later `sync` can wait for writes from after its start. The longest of the 60 calls took 25 s.

**Tests.** `overlapping_syncs_end_beside_a_writer_that_outruns_the_link_and_their_versions_survive`; the cases `overlapping_syncs_fill_link` and
`overlapping_syncs_ship_each_rename`.
