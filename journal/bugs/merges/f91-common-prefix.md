# F91: names with a long common prefix stalled merges and listings

**Found by** two model testers. 12,000 `mkdir`s per site did not converge in 90 s, and a union of 260,000 such files gave `EIO` when listed.

**Cause.** The stored hash of a name covers its first 144 bytes, and several places assumed that few names share one.

**Fix.**
- The index of subdirectories, and the sample that checks a directory's size, hash the whole name.
- A page of a union's listing can end inside a name group, and the scan for collisions no longer needs whole groups.
- A merge reads a group in time slices, and reassigns a large one on another thread.
- A reassignment covers only the entries that can compete with the changed ones.
- Of a group with over 1,023 names, a call or lookup reads only the conflicts, and the names that the related claims can get.

**Cost.** Each page inside a large group of a union reads the whole group.

**What remains.** Those conflicts are read without yielding, and the whole group until a changed union has been scanned:
with 250,000 clashes, the `rm` of `many_clashes_in_name_group_stall_calls` took 1.9 s of the 2 s allowed in its first run, but 4.6 to 9.1 s in three later ones, of which that on an idle machine took 8.0 s. Reading in time slices was rejected by reading, because the locks of a call expire
after 1 s. An index of conflicts by literal name and by inode would need a migration, and was not built.

**Tests.** `calls_on_a_clash_in_a_large_name_group_read_only_its_conflicts`, `common_prefix_stalls_merges`, `large_name_group_is_unlistable`, `queries_return_bounded_parts_of_a_large_name_group` and
`merge_splits_a_directory_whose_names_have_one_long_prefix`.
