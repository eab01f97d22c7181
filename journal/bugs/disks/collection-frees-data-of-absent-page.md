# Collection freed the data of snapshots while nodes or disks were only absent

Found by a model tester.

- **Symptom.** After three dead nodes or the unmounted chunk disks of a site had returned, 7 to 21% of the large files of a
  snapshot gave `EIO`.
- **Cause.** A manifest page that no running node held counted as never fetched, so its children were not marked. Dead nodes were
  not asked, and a node that had started without a disk was believed.
- **Fix.** A node keeps a row for each chunk of a missing segment until it stores that chunk again. A page is absent only if no
  node has such a row, and no member is silent beside a second that is silent or has lost data.
  Otherwise the round fails, and frees nothing.
- **Cost.** Collection waits while two members are dead and some referenced page is unreadable everywhere. A page that is really
  lost stops it until the snapshots that refer to it are deleted.
- **Test.** `collection_frees_snapshot_data_beside_stopped_nodes` and `collection_keeps_snapshot_data_beside_absent_disks` in
  `tests/cases`.

Three options were rejected without a trial. Requiring every page of a complete snapshot would stop collection for good in
clusters whose snapshots 0.4.0 has wrongly called complete, and leaves open deleted files unprotected. Waiting for every dead node
would stop it at most sites of 40 nodes, because pages of skipped remote versions are absent all the time. A flag for each node
instead of a row for each chunk has no moment at which it can be cleared: a replaced disk looks like an unmounted one.

The first version of the fix lost 3 of 100 files in a later run with a release build. The nodes had been killed within 5 s of the
last saves, so the index had no checkpoint of those pages, and no row could say that they were missing. A node that starts without
some segments now counts as possibly holding every page until an audit has ended. If a second node had lost data or was silent at that
audit, it does so until it restarts, which the return of a disk needs anyway.
