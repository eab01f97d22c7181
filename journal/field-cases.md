# Faults of other file systems

Earlier research collected faults that users of other replicated and FUSE file systems reported. Each has a test, most
in `field_cases.rs` of `crates/client/tests/cluster` (simulated) or `crates/pandofs/tests/cluster` (real mounts and
tools). The `check_that_` functions share the cluster of `tools_keep_their_bytes_and_times`.

| Fault | Test |
|---|---|
| Crossing moves lose directories | `crossing_moves_lose_no_directory`, `the_second_of_two_crossing_moves_at_one_site_fails` |
| Two renames of one object | `two_renames_of_one_object_leave_one_name` |
| An edit is lost when its directory is renamed elsewhere | `an_edit_follows_its_renamed_directory` |
| A create races a rename over a directory | `a_create_survives_a_rename_over_its_directory` |
| Shards replay out of order | `a_delayed_shard_shows_only_states_that_the_writer_had` |
| A returning site revives deleted files | `a_returning_site_revives_no_deleted_file` |
| An edit races a delete | `an_edit_with_the_old_size_and_mtime_survives_a_delete` |
| A parent is removed while another site writes in it | `a_removed_parent_returns_for_a_new_file_and_can_be_removed_again` |
| A missing disk is taken for a mass delete | `an_empty_disk_is_not_a_mass_delete` |
| One name is created twice | `two_objects_with_one_name_both_survive` |
| Conflict copies multiply | `conflict_copies_do_not_multiply` |
| Conflict names break git and wildcards | `git_works_after_concurrent_commits_are_resolved` |
| The name arrives but the bytes do not | `a_name_that_arrives_before_its_bytes_never_gives_wrong_ones` |
| A listing skips entries during deletes or a split | `a_listing_skips_no_entry_while_entries_are_added_or_deleted` |
| `cp -p`, `rsync -t` and `tar -xp` lose mtimes | `an_mtime_set_before_close_holds_at_every_site`, `check_that_copies_keep_mtimes` |
| A future mtime hides later writes | `a_clock_that_is_ahead_does_not_leak_into_the_mtimes_of_another_site`, `check_that_a_write_resets_a_future_mtime` |
| `git clone` and SQLite corrupt their files | `check_that_a_clone_is_intact`, `check_that_a_database_is_intact`, `truncating_and_growing_gives_zeros` |
| Editors and shell redirection lose bytes | `check_that_editors_and_redirections_leave_only_final_names` |
| A failed write reports success | `writes_are_refused_with_two_of_three_nodes_down` |

The simulator has no bandwidth limit, so a long delay stands in for a throttled link. The listing test has 10,000
entries by default.

One test found a bug. With a round trip of 1.4 s nothing was replicated in an hour of simulated time: a stream starts
with a probe, whose timeout was fixed at 1 s. Every third failed attempt now waits 4 s. Raising all of them would have
slowed the search for a new leader. That alone left the topology shard stalled: gossip shares its leader hint, and each
gossip timeout moved the hint to another replica. Gossip now waits 4 s once it has had no prompt answer for 3 s. A round
trip above 4 s still stops replication.
