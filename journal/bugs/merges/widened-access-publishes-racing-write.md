# A racing change of access published a write

**Found by** a model tester. One site saved text in a file of mode 600 and below a private directory. Another found both empty, and ran `chmod`, `chown` or `mv`.

**Cause.** Only moves and links of a file were compared with its writes.

**Fix, for the file itself.** A write states the ownership that it has seen, unless everybody could read that, and a change of access states the versions. So
each site finds the race in either order, in the merge, and restricts the file. The cause of the restriction is the write alone, so all sites record the same one.

**Undone: unsaved edits.** The merge also restricted a file that was delegated at its site. But an open alone takes a delegation, so an idle `O_RDWR` handle
undid another site's `chmod`, and gave the file to root after a `chown` (`idle_handle_defeats_remote_chown`). A fix must ask the holder whether it has edits.

**First attempt, for a directory above it.** No record sees both calls.

| Option | Result |
|---|---|
| Each write leaves a row for its directory until it is stable | Not built. Every write would pay |
| Each merge sends its written directories to the topology shard | Not built. That shard limits the merges, and a create does not say whether it has observed the opening |
| Each shard scans its log after an opening | Not built. The log can be trimmed before the opening is merged |
| Restrict the opened directory | Not built. It locks users out of what was published on purpose |
| The writer's site searches below the directory after the merge, and publishes restrictions of files | Built, and undone |

A model tester found that the search was worse than the bug:

| Case | Result | Cause |
|---|---|---|
| `prompt_opening_restricts_observed_file` | 18 and 19 of 20 files that the caller had seen got mode 600 | The opening stated the merged vector of the last poll, which lags by up to 0.1 s |
| `opening_after_failover_restricts_old_files` | 12 to 14 of 1,200 directories had old files restricted | A new leader has no such vector until its first poll |
| `opening_of_large_tree_delays_sync` | `sync` took 6.2 s instead of 0.2 s for 180,000 entries, on a loaded machine | Each other site read the whole subtree |
| `second_call_hides_race_with_opening` | The write stayed readable | The search saw the tree after the merge, without what had left it |

**Fix, for a directory above it.** [The site of the opening checks the writes that it merges later](../../opened-directories.md).

**Remains.** Other sites show such a write until they hear from that site. A change of access publishes edits that were unsaved at its merge.

**Cost.** A `chmod` does not publish a file to which another site saves meanwhile.

**Tests.** `change_of_the_mode_of_a_file_publishes_no_write_that_it_has_not_observed` and the four tests after it, the four cases of the table,
`opened_directory_publishes_racing_write` and `widened_access_publishes_racing_write`.
