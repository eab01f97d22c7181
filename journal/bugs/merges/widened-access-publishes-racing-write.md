# A racing change of access published a write

**Found by** a model tester. One site saved text in a file of mode 600 and below a private directory. Another found both empty, and ran `chmod`, `chown` or `mv`.

**Cause.** Only moves and links of a file were compared with its writes.

**Fix, for the file itself.** A write states the ownership that it has seen, unless everybody could read that, and a change of access states the versions. So
each site finds the race in either order, in the merge, and restricts the file. The cause of the restriction is the write alone, so all sites record the same one.

**Fix, for a directory above it.** No record sees both calls.

| Option | Result |
|---|---|
| Each write leaves a row for its directory until it is stable | Not built. Every write would pay |
| Each merge sends its written directories to the topology shard | Not built. That shard limits the merges, and a create does not say whether it has observed the opening |
| Each shard scans its log after an opening | Not built. The log can be trimmed before the opening is merged |
| Restrict the opened directory | Not built. It locks users out of what was published on purpose |
| The writer's site searches below the directory after the merge, and publishes restrictions of files | Chosen |

**Remains.** The search follows the merge. So the file is readable at each site from its merge of both calls until the restriction arrives: a round trip and the
search in a connected cluster, and up to the rest of a catch-up after a partition. Unsaved edits, and files that leave the directory before the search, are missed.

**Cost.** After an opening, each other site reads all entries and file records below the directory, unless the same cut creates it, and `sync` waits for that. Not measured.
A write that was merged less than a poll before the opening can count as racing it. A file that is being written at one site cannot be published by a `chmod` at another.

**Tests.** `widened_access_publishes_racing_write`, `opened_directory_publishes_racing_write`, `change_of_the_mode_of_a_file_publishes_no_write_that_it_has_not_observed`
and `opening_of_a_directory_restricts_only_the_files_that_have_raced_it`.
