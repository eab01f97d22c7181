# A second `sync` succeeded with only a fragment of a rewritten file

Found by a model tester.

**Symptom.** After the loss of the origin, the fragment remained and retirement reported nothing.

**Cause.** Only the oldest `sync` was known to the target. For a later one, a deleted version was skipped after 30 s unless its shard saw a rewrite.
It sees none in a recreated directory or on another shard.

**Fix.** A `sync` no longer depends on recognizing a rewrite. The 30 s do not pass for anything that was deleted or truncated after the start of a waiting call
(`AgeTracker`). That needs only the oldest position, and covers every later call and every successor of its versions. A position counts for 30 s after its
last report, so a failover or a short pause of the caller does not end it.

That rule alone made overlapping calls ship every temporary file: ten calls 10 s apart took up to 246 s in the simulator, on a link outrun 5.6 times. So the four oldest
calls get their own positions, and each then took 31 s. With several positions in one file, a plan fetched all before it completed any, and calls timed
out. A plan now ends at the first.

The case then still failed whenever the last write of the origin had not arrived. The site held the version, but without a lost write, retirement saved only those that
were replaced in the last 30 s. It now saves each retained version with a smaller successor, so `lost+found` can have more files.

Rejected on paper: a position for every call. `overlapping_syncs_fill_link` would ship 60 versions in 204 s.

**Cost.** From the fifth overlapping call on, temporary files that outrun the link make calls slower without a bound (126 s for the sixth to tenth of ten, measured with five positions). A call
fails if a full origin has freed a version that it needs. The gossip carries up to four positions for each site.

**Regressions.** A tester found two. A full site never gave up a version that was truncated before the `sync`; it now does after 30 s
(`sync_to_a_full_site_ends_without_a_version_that_was_truncated_before_it`; the case `sync_waits_for_overwritten_file_that_does_not_fit`). The first form of that fix
also let a `sync` end with a version that the target had deleted, and without its successor. The case `sync_passes_file_deleted_by_peer` showed it
(`sync_waits_for_the_successor_of_a_version_that_the_target_has_deleted`). With one call a second beside temporary files, the lag reached 198 s in 300 s, where it had stayed
under 75 s. That has [its own entry](periodic-syncs-raise-lag.md).

**Limit.** A caller that does not reach its site for over 36 s has only the guarantee of the lag.

**Tests.** `a_later_sync_keeps_its_version_whatever_shard_or_directory_has_the_rewrite`, `overlapping_syncs_end_beside_temporary_files_and_renames_that_outrun_the_link`;
the cases `second_sync_passes_recreated_directory` and `random_rewrites_survive_overlapping_syncs`.
