# Adding a site

**Problem.** A running cluster must learn of a new site without an outage, and the site must start from a consistent
state.

**The list of sites stays in the cluster file.** Replicating it would need agreement between sites, which nothing else
needs. Instead the file only grows, and nodes are restarted one at a time. The handshake compares one hash of the
founding sites and one per added site, over the common prefix.

**The import waits for every node, not only for the leaders.** A leader with the old file would skip the new site's
operations in a merge, and would give its conflict copies another name than the other sites do. A data directory records
the longest list that it has run with and refuses a shorter one, so one check before the import is enough. The cost is
that a dead node must be removed first. A node with an empty disk and an old file gets past both checks; it refuses to
lead a shard that has received operations of an unknown site.

**Data that is overwritten during the transfer.** The peer can free a chunk of the snapshot before the new site has
fetched it. The first version looked up the copied row again, and took a missing row to mean that the data was no longer
needed. But a conflict or a deletion moves a version to another row, so a failed fetch could have been skipped for data
that was still needed. The lookup now covers all versions of the file.

**Fallback versions are imported too.** The first version left out the rows that retain a file's last complete version.
If the source lacked a file's newest data and was then lost, the new site had nothing to fall back to, and `site retire`
never finished. The rows are now copied, and a shard counts no version as complete until it has the data of its rows.
