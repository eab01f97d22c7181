# Namespace rows

**Problem.** Lookups, listings and most mutations must be served by one shard, although a directory can be split over
all of them and a merge can change any entry. Each choice below was made by reasoning; none has been measured against
its alternative. The resulting format is documented in `crates/namespace/src/rows/mod.rs`.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Listing cursor | 40 bits of the hash of the name's stem, then 22 bits of the hash of the whole name | The stem's hash alone gives a file and its conflict copies one cursor, but `readdir` needs one per entry. An ordinal within the group shifts when `rm -r` deletes while it lists. |
| Link count of a split directory | The subdirectory count is kept in the home partition only | Summing the partitions is not atomic: a rename between two of them would show a count that is off by one. The price is one more participant for `mkdir` in a split directory. |
| Position of the header | Directly before its entries, under one key prefix | With a separate prefix, a listing would read the header and the entries at different instants, and could miss a split between them. |
| File or directory, given an inode | The lowest bit of the inode number | Trying both rows costs a failed read on each `stat` of a directory, and a round trip when the shard is remote. |
| Permissions of an open handle | Not checked again, unless root owns the file and the host's root is squashed | Checking each commit breaks `open`, `chmod`, `write`. Never checking lets a squashed host read and overwrite root's files. A host can claim any other owner anyway. |
| Paths of conflicts | The in-memory topology, plus the conflict rows of directories | Reading each ancestor's entry costs a round trip per level. Only a directory with a conflict row can have a visible name that the topology does not know. |
| Concurrent versions of a file | At first all in the record's row, which grew by one manifest per conflict copy. See [deep-trees.md](deep-trees.md) for the rows that replaced this. | One row per version seemed to save only writes, because the merge rules read all versions. |

**Wrong guesses.**

- `fchmod` on an unlinked file failed with `ENOENT` in the first simulation run, because the planner accepts only visible
  files. Keeping the change local would let sites diverge if a concurrent write revives the file, so it is replicated.
- The first version relied on the bound of four unstable placements per site, which does not bound the stable ones: a
  directory's record grew with each move. Records are now pruned to the stable horizon when they are written.
