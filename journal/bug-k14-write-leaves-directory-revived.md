# K14: a write in a revived directory does not make it live (open)

**Found** by a comparison with the model. A revived directory in which files are only written loses its name to a newer one that does
not unite with it. No data is lost, and all sites agree.

**Cause.** A commit reads no directory.

**Not fixed, and not attempted.** A commit would have to lock the header of each parent of its file, which can be on another shard, and
in a revived directory move to the topology leader.

**Test.** `write_leaves_directory_revived`, which is expected to fail.
