# A node with a cluster file from before `site add` stopped the shards that it led

**Found by** a model tester, with `old_cluster_file_stops_shards`: calls failed with `EIO` after one machine was restored from an image.

**Cause.** Such a leader rightly refuses to serve, but it kept the leadership.

**Fix.** It hands over and asks for none again, but keeps voting. `status` names it, and `ok-to-stop` keeps the last node that can lead.
Exiting was rejected: its supervisor would start it again, and it would take the leadership each time.

**Cost.** One handover for each event loop of that node.

**Test.** The case.
