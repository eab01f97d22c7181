# Logs grew beside a blocked disk

**Found by** a model tester, with `log_grows_beside_blocked_disk`: an idle node kept 589 MiB of log instead of about 264.

**Cause.** A follower that answered heartbeats counted as catching up, for which its leader keeps up to 4 GiB.

**Fix.** That limit ends when the follower has stored no entry and no page of a snapshot for 30 s. The case now keeps 251 MiB.

**Cost.** After a longer block under load, the follower needs a snapshot.

**Test.** `a_follower_with_a_blocked_disk_retains_no_more_log_than_a_dead_one`.
