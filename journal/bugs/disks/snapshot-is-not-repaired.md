# A site did not fetch the lost data of a snapshot again

Found by a model tester.

- **Symptom.** After all three nodes of a site had lost their chunks, its files were fetched again. A snapshot was still listed as
  complete, and a deleted file in it gave `EIO` without the other site.
- **Cause.** The audit read only the present rows.
- **Fix.** A second audit follows it, and scans the history of each shard once for all complete snapshots. It fetches what is lost.
  A snapshot that certainly lacks a chunk is listed as incomplete, and the audit is repeated until it has found everything.
- **Cost.** At a site with snapshots, one more scan and one more probe of each chunk after a node has started or stopped. Not measured.
- **Remains.** The result is in the memory of the topology leader. Until the audit has ended, also after a failover, a damaged snapshot
  is listed as complete. `status` does not mention it.
- **Test.** The case `complete_snapshot_is_not_repaired`, and
  `a_snapshot_whose_replicas_are_lost_is_incomplete_until_they_are_fetched_again`.

Two options were rejected without a trial. The check of a retired site's snapshot reads the tree once for each snapshot. Counting these
versions as damaged files would make `sync` fail until every snapshot of a lost file is deleted, and would delay it by the second scan.
