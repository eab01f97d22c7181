# `fstat` of a removed directory showed an older mode (partly open)

Found by a model tester.

- **Symptom.** It missed another mount's `chmod` from before the `rmdir`, and its `fchmod` from after it.
- **Cause.** An open directory had no lease, so its record was purged, and the mount answered with the attributes that it had last seen.
  Nodes refuse to change a removed directory, so such a change stays in the memory of its mount.
- **Fix.** A directory that is open for 0.3 s is leased on its home shard, whose leader passes the deleted ones on to the topology shard.
- **Cost.** One call in 2 s for each shard on which a client has such a directory. Its tombstone stays until it is closed.
- **Open.** The kernel reports no working directory or `O_PATH` descriptor. Leasing all that it has cached would keep tombstones for as
  long as a mount has memory, and was not built. Nor was a change of a removed directory at the nodes: it would have to be replicated,
  because a racing create can revive the directory, and could then reach sites that have purged it.
- **Test.** `removed_directory_shows_old_mode.py`. `removed_working_directory_shows_old_mode.py` and
  `removed_directory_differs_between_mounts.py` are expected to fail.
