# An open output that took its path with its directory protected no old version

Found by a model tester.

- **Symptom.** A job opened `staging/file`. 42 s later it unlinked `directory/file`, and renamed `staging` to `directory`. After the loss of its site, only the fragment remained.
- **Cause.** The origin counted the rename of an open file as an opening, but not that of a directory above it, which only the topology shard knows.
- **Fix.** The data shards also name the directories of their open files. The asking site passes those to the origin's topology shard, which returns the times of the later placements above them.
  If each data shard asked its own topology shard, the calls to that serial component would grow with the square of the number of shards.
- **Cost.** While the origin has open files, each query takes a second round trip, carries each of their directories twice, and needs a leader of the topology shard. Without one, nothing is freed.
  Each rename above an open file keeps a minute of deletions at the other sites. None of this was measured.
- **Test.** The case `late_directory_rename_leaves_only_fragment`, and `a_discarded_version_stays_while_a_file_is_open_whose_ancestor_was_renamed_late`.

## What remains

A record keeps only the last rename of a file or directory. So if the open output is renamed again, the opening of the first rename ends (`second_rename_leaves_only_fragment`, expected to fail).
The origin could report all the time from the opening to the last rename. That was not built: a log that stays open in a directory that is renamed each minute would
keep every version that its site deletes, and fill the other sites. To keep only the first and the last rename fails with three.
