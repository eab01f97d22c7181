# K14: a write in a revived directory did not make it live

**Found** by a comparison with the model. A revived directory in which files are only written loses its name to a newer one that does
not unite with it. No data is lost, and all sites agree.

**Cause.** A commit reads no directory.

**Fix.** After a commit, its leader checks the parents of the file, and asks the topology leader to make a revived one live. The reply waits
for that for at most 0.3 s, so that a save does not depend on other shards. A directory that is missed then stays listed as a conflict until the next write.

**Cost.** A commit reads its record once more, and takes a round trip within the site if the file has been moved to a directory of another shard.

**Tests.** `write_leaves_directory_revived` and `write_makes_a_revived_directory_live_on_any_shard`.
