# An idle site kept its directory tombstones after a failover

**Found by** the simulator: in one seed of 200, three tombstones remained 60 s after convergence.

**Cause.** After loading the topology, nothing is purged until the newest change of any record is stable. A job had pruned a record, and
its leader lost power before it moved the watermarks past that job. Without a further write, they never moved.

**Fix.** A new topology leader moves the watermarks past its shard's last commit. So does a job whose outcome is unknown.

**Cost.** One more round of empty batches after such a failover.

**Test.** The simulator's check that all tombstones go. The seed passed with the fix, but seeds change with the code.

`an_idle_site_purges_a_directory_whose_last_reference_an_earlier_leader_has_pruned` shows it whatever the seeds do.
