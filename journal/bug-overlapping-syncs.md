# Overlapping `sync` calls made a site fetch every version (partly open)

Found by a model tester. A regression of the second fix of F63.

**How it showed.** A job saved 8 MiB each second on a link of 20 Mbit/s, and one `sync` started each second. 45 of 60 timed
out after 60 s, and the lag grew to 105 s.

**Cause.** A plan fetched one version for each awaited position. More calls collected meanwhile, so each plan was longer than
the last.

**Fix.** An awaited version serves the earlier positions of its inode if it is at least as large as their versions, and the
origin's next change did not enlarge the file. It is then no prefix of a running rewrite. The earlier positions stay in a gap.
The first attempt required the next change to empty the file. It changed nothing: a quick rewrite publishes no empty version.

**Cost.** A `sync` can wait for writes up to the start of a later one. For a file that is overwritten without truncation, the
shared version can be one from the middle of that overwrite, which the later `sync` ships in any case.

**Open.** Saves by rename give each version its own inode, often on another shard, so each call still ships one: 38 of 60 timed
out. By reading, the same holds if each rewrite is larger than the last. Rejected on paper: skipping a version that a rename has
replaced. Its shard cannot tell whether the successor was truncated before it arrived, and `sync` would then succeed without either.

**Tests.** `overlapping_syncs_fill_link`; `overlapping_syncs_ship_each_rename` is an expected failure.
