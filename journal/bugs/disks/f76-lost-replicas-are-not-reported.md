# Lost replicas were not reported

Found by a model tester.

**How it showed.** `sync` and `status` reported no problem 10 minutes after all replicas of an unshipped file were lost, nor
after a site had lost all replicas of a file that it had fetched.

**Cause.** A fetch gave up on data that no site held. Repair starts from a surviving replica, so nothing noticed a chunk
without one.

**Fix.** A fetch no longer gives up. Whenever the running nodes change, the topology leader probes the chunks of the site's
files, and fetches the lost ones. It reports the files that still lack data to `status`, `sync` and `incomplete list`.

**Cost.** A lost file blocks `sync`, and the trimming of logs if it was never shipped, until it is deleted or overwritten.
Each start or stop of a node costs one scan of the files, with a probe for each chunk. A loss is unreported until that scan
has ended.

**Tests.** `lost_replicas.rs` of the client, `data_that_no_site_holds_stays_reported_until_its_file_is_deleted`; the cases
`sync_ignores_lost_data` and `missing_replicas_are_not_refetched`.
