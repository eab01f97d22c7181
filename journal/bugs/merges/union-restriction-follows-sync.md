# The mode of a directory differed between sites after `sync`

**Found by** the simulator: seeds 43808 and 64548 at `eb74367` failed with "the digests differ after `sync` has succeeded".

**Cause.** A site that merges the restriction of a union records it in the other members, with an operation of its own (F89). `sync` read the last
operation of each site only at its start, so it did not wait for one that its own merges caused. If the restricting member had left
meanwhile, the sites that had never shown the union kept the wider mode until that operation arrived. Both seeds end with such commits.

**Fix.** With several origins, `sync` then asks each of their shards to finish the checks of its unions, and waits until the targets have merged the
operations that those have created. It repeats that until there are none, at most eight times, so that it ends beside writers that keep restricting unions.
A new leader counts all earlier operations of its shard as such.

**Cost.** `sync --cluster` sends one more request to each shard, and takes one more crossing for each round that finds an operation.

**Test.** `sync_waits_for_the_restriction_that_a_site_records_during_it`.
