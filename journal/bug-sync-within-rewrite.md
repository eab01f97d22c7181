# A `sync` within a rewrite took the deleted version out of the lag (partly open)

Found by a model tester, as the rest of F63.

**Symptom.** A job deleted a checkpoint in transit, `sync` ran, and the job saved the next one. The loss of the site took both, at a reported loss of 2 s.

**Cause.** A waiting `sync` ended the lifetime of every version that was discarded before its start.

**Fix.** That exception is removed. Two tests required it, and now require the version before the possible rewrite and no more:
`a_cut_off_site_skips_replaced_versions_and_finds_the_data_that_it_revives`, and the former `sync_does_not_wait_for_a_later_file_because_of_an_earlier_deletion`.
The case still failed, because the longer `sync` delayed the rewrite until the fetched version was released. So the 30 s of displaced content now start when the change leaves the lag.

**Cost.** Displaced content stays longer by the lag. `sync` also waits for the data of files that were deleted or truncated before it, for up to 30 s each unless a rewrite has started. Beside temporary files that
outrun the link, it takes 31 s.

**Open.** If that data does not arrive in 30 s, and the shard sees no rewrite, the deletion counts as final for the position of a `sync` or a barrier. A rewrite
in a recreated directory or on another shard is then lost with the deleted version (`sync_within_rewrite_of_recreated_directory`, an expected failure). Without that rule,
each call would ship all temporary files of 30 s. A lookup of the former path in the whole site was not tried.

**Tests.** `sync_within_a_rewrite_waits_for_the_deleted_version_and_not_for_the_later_one`; the case `sync_within_rewrite_skips_version`.
