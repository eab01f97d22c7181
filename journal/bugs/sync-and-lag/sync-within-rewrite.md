# A `sync` within a rewrite took the deleted version out of the lag (partly open)

Found by a model tester, as the rest of F63.

**Symptom.** A job deleted a checkpoint in transit, `sync` ran, and the job saved the next one. The loss of the site took both, at a reported loss of 2 s.

**Cause.** A waiting `sync` ended the lifetime of every version that was discarded before its start.

**Fix.** That exception is removed. Two tests required it, and now require the version before the possible rewrite and no more:
`a_cut_off_site_skips_replaced_versions_and_finds_the_data_that_it_revives`, and the former `sync_does_not_wait_for_a_later_file_because_of_an_earlier_deletion`.
The case still failed, because the longer `sync` delayed the rewrite until the fetched version was released. So the 30 s of displaced content now start when the change leaves the lag.

**Cost.** Displaced content stays longer by the lag. `sync` also waits for the data of files that were deleted or truncated before it, for up to 30 s each unless a rewrite has started. Beside temporary files that
outrun the link, it takes 31 s.

**Second fix.** If that data did not arrive in 30 s, and the shard saw no rewrite, the deletion counted as final for the position of a `sync` or a barrier. A recreated
directory has the shard of the former one, but another inode. So a file of the same name in any directory of the shard now counts as a rewrite, until a later one is deleted too.
It can only lengthen a lifetime. Beside temporary directories whose files have one name, a `sync` ships a few more of them: 43 s instead of 33 s in the simulator.

**Third fix.** A rewrite is on another shard if the deleted file had moved between shards, or if the former directory was split. So a deleted file on another shard than its
directory now counts as rewritten for a `sync` that starts within the 30 s. To keep spool files off the link, that holds only if the shard has no such file that was written after
the deletion. The cost: such a call waits for those files, however long that takes, as if it had started before their deletion. Beside spool files and a call every 2 s, the lag in the
simulator stays at 31 s.

The first attempt skipped the version, and let the call wait for all writes of the 30 s instead. It was undone: beside temporary files and a call every 10 s, the lag
kept growing, to 252 s in 5 minutes.

**Open.** The rewrite is still missed beside such a later file (`sync_within_rewrite_beside_spool_file`, an expected failure). By reading, so it is if only the successor has moved
between shards, and at a barrier. The shards would have to exchange their new names.

**Tests.** `sync_within_a_rewrite_waits_for_the_deleted_version_and_not_for_the_later_one`, `sync_within_a_rewrite_in_a_recreated_directory_keeps_the_deleted_version_in_the_lag`,
`sync_skips_the_files_of_temporary_directories_although_they_have_one_name`; the cases `sync_within_rewrite_skips_version`, `sync_within_rewrite_of_recreated_directory`,
`sync_within_rewrite_on_other_shard` and `lag_omits_file_of_other_rewrites`.
