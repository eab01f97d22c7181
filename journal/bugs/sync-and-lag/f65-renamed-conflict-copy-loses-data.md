# A conflict copy that was renamed in a partition lost its data

Found by a model tester.

**How it showed.** After the partition the file was listed, gave `EIO` at every site, and blocked `sync`.

**Cause.** A site can turn a version into a file of its own without holding its data. The origin freed that version when its
own users overwrote it.

**Fix.** The site's own log is a root of its collector. The log is trimmed when every other site holds the data or no longer
refers to it.

Two full sites would then wait for each other. So a full site takes a snapshot, exchanges operations with all sites, takes
another, and marks both instead of its log. Merely ignoring the log would bring the loss back on a full disk.

**Cost.** Overwritten data stays at its origin for as long as it is in the lag, so for a whole partition.

**Tests.** `a_conflict_copy_that_is_renamed_in_a_partition_keeps_its_data`,
`two_sites_whose_disks_are_full_of_replaced_versions_converge`; the case `renamed_conflict_copy_loses_data`.

**Regression.** Deleted files behind one long transfer filled the disks, and saves failed until the next round
(`lag_fills_origin_disks`). The exchange now starts when a disk would be full within 90 s.
