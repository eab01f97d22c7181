# Listings that were closed early kept gigabytes of memory

**Found by** a model tester. 1,000 times `opendir`, one `readdir` and `closedir` on 20,000 new entries grew the nodes by 2.4 GiB.

**Cause.** A listing's snapshot copies the changes since the last checkpoint. Snapshots were limited only in number and in idle time.

**Fix.** A shard keeps about 4 MiB of idle listing snapshots, including their share of frozen layers, besides the newest one and those
that were used within 100 ms. A listing whose snapshot is gone already continued on a new one.

**Cost.** A slow listing of a large, recently changed directory more often spans several snapshots.

**Test.** `abandoned_listings_exhaust_memory`.
