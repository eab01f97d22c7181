# An origin freed data that a handle at another site needed

Found by a model tester.

**How it showed.** A reader of a growing log, or of a file that was deleted in transit, got `EIO`. An edit that raced a
delete was lost.

**Cause.** A lease reached only the collector of its own site. That site skips versions that its rows no longer need, and the
origin freed them.

**Fix.** Each round also lists the leases of all sites that are not retired. A node omits the data chunks that its own site
holds. If a site does not answer, the round frees nothing, unless a disk is full.

Rejected on paper: keeping the last list of a silent site. It misses a handle that was opened just before the partition, and
a change of leader loses it.

**Cost.** No chunk collection while a site is cut off, until a disk is full. Two queries to each node of each other site per
round.

**Tests.** `a_lease_at_another_site_protects_what_that_site_lacks_even_while_it_is_cut_off`,
`a_handle_reads_a_deleted_file_that_its_site_never_fetched`; the cases `reader_of_growing_log_gets_eio`,
`edit_racing_delete_is_lost` and `open_file_loses_remote_data`.

**Regression.** One cut link stopped collection although a third site relayed (`cut_link_stops_collection`). The leases are
now listed through that site.

**Full disks.** A full site ignored the leases of a silent one, whose handles then got `EIO`. It now keeps the last list
(`a_full_origin_keeps_what_a_handle_at_a_cut_off_site_lacks`). The list misses a version only if it was opened, replaced and skipped since the last round.
A site that is added but not started blocks collection like a silent one. That is intended: nothing tells the two apart.
