# `ok-to-stop` and `status` ignored missing chunk replicas

Found by a model tester.

**How it showed.** Disk replacements that `node ok-to-stop` had approved lost about 20 of 400 files. It also approved a stop
while a resumed node held 188 of 1,202 MiB.

**Cause.** `is_balanced` covered only balancing passes. It omitted the records that a peer had failed to confirm, and the
announcements of a start that were not delivered yet.

**Fix.** The status covers both, for every peer on which the site depends. An announcement that an overloaded node answers
with `Pending` no longer counts as delivered. Drains use the old condition.

**Cost.** `ok-to-stop` waits for the repairs, and up to 5 s longer after a start.

**Tests.** The two `a_site_is_not_balanced_until_*` tests; the cases `disk_replacement_loses_data` and
`missed_writes_count_as_balanced`.

**Regression.** `ok-to-stop` refused the very node that lacked the chunks (`full_node_cannot_stop`; `failing_disk_cannot_stop`
had failed before too). A node now reports its only incomplete peer, and `ok-to-stop` accepts that node.
