# A restarted site sends nothing while another is cut off (open)

**Found by** a model tester, with `restart_beside_cut_off_site`. Nothing is lost, and `status` reports the lag and its cause.

**Cause.** After all nodes of its topology shard have restarted, a site waits until each other site has shown that it has no history that this one lacks.

**Why it stays.** Compare two histories in which bengaluru is cut off at the end:

1. austin loses power, and starts again.
2. austin loses power, and its disks are copied. It starts while it reaches only bengaluru, sends it writes, and is restored from the copy.

austin's disks and all of munich's state are equal in both, so they must act alike. In the second, sending forks austin's stream: munich takes
its timestamps as complete without the writes that bengaluru has merged, and both branches can allocate the same inode numbers. The two healthy
sites would then differ for good. `a_restored_site_sends_nothing_while_every_holder_of_its_lost_history_is_cut_off` tests that history.

Two designs avoid the wait, and neither was built. If each start needed a majority of sites to record it, munich would know of the start in the
second history. That needs a durable record of every site's starts, and does not cover a copy of a running site. A new origin id for each start is
safe, but changes every version vector and inode number.

The fix of `bugs/membership/k4-restore-before-first-contact.md` does not change this argument, and adds sites that have never started to those that are awaited.

Suspending the streams to a long silent site [was built and removed](../../restart-during-partition.md).

**Workaround.** `pandofs site resume`. The case is listed as expected to fail.
