# F91: names with a long common prefix stalled merges and listings

**Found by** two model testers. 12,000 `mkdir`s per site did not converge in 90 s, and a union of 260,000 such files gave `EIO` when listed.

**Cause.** The stored hash of a name covers its first 144 bytes, and several places assumed that few names share one.

**Fix.**
- The index of subdirectories, and the sample that checks a directory's size, hash the whole name.
- A page of a union's listing can end inside a name group, and the scan for collisions no longer needs whole groups.
- A merge reads a group in time slices, and reassigns a large one on another thread.
- A reassignment covers only the entries that can compete with the changed ones.

**Cost.** Each page inside a large group of a union reads the whole group.

**What remains.** A local call on a suffixed or contested name still reads its group without yielding, as does a lookup of a shortened or
absent suffixed name in a union.

**Tests.** `common_prefix_stalls_merges`, `large_name_group_is_unlistable`, `queries_return_bounded_parts_of_a_large_name_group` and
`merge_splits_a_directory_whose_names_have_one_long_prefix`.
