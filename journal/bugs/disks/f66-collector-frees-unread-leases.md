# The collector freed open files whose lease it could not read

Found by a model tester.

**How it showed.** An unlinked open file gave `EIO` after disk reads had taken 2.5 s, or after six of twelve nodes had been
paused.

**Cause.** A leased page that was not read within 2 s counted as having no children, and leases were listed only from the
nodes that answered. Leases beyond two size limits were dropped too.

**Fix.** Leases and references share one traversal, without timeout or cap, which skips a page only if it is proved absent. A
round ends if three nodes cannot list their leases. A node that has just started, or has refused a lease, counts as one of
those.

**Cost.** No collection while three nodes of a site are down.

**Tests.** `a_slow_read_of_a_leased_page_frees_nothing_below_it`,
`three_silent_nodes_stop_the_round_because_they_can_hold_a_lease`; the cases `slow_disks_free_open_file` and
`lease_is_lost_with_its_nodes`.

**Changed test.** `lease_is_lost_with_its_nodes` waited until the records of its unlinked files were purged, but a record now
stays while a handle exists. The case now writes after the unlink, so that only chunk leases protect the data, and waits until
the nodes store it. It writes full chunks: with 800 KiB per file it passed without the fix, because that data stays in the
mount's memory despite `fsync`.
