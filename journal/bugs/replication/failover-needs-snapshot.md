# A failover needed a snapshot for a follower that was not lagging

**Found by** simulator seed 772 at `2bade65`, one of 12,000: on slow disks, a shard had no leader 27 s after a failover.

**Cause.** A leader keeps 16 times the usual amount of log for a follower that advances, but the other follower kept only the usual amount. When that one
became the leader, it lacked the entries that its peer needed, and nothing could commit before a snapshot.

**Fix.** A follower applies the larger limit too, while its peer has advanced within 2 s, or within 30 s if there is no leader.

**Cost.** More log on disk for that time.

**Test.** `a_follower_that_was_briefly_behind_needs_no_snapshot_after_a_failover`. Later commits had changed the schedule of the seed, so it was not rerun with the fix alone.
