# K4: a site that was restored from before its first contact forked the history

**Found by** a model tester, from reading the code.

**Symptom.** A restored site sent a second history to a peer while the only holder of its first one was cut off. Three triggers:

1. The backup was older than any contact with the holder, and the peer had never heard from the holder either.
2. The backup and its cluster file were older than the `site add` of the holder.
3. The holder was imported from the restored site, and had received nothing since. It did not reveal the restore even when it answered.

**Cause.** A restarted site skipped each site that no answering one knew, so that a new cluster can start site by site. It asked only the sites of its
own cluster file. An imported site did not know the last item before its snapshot, which identifies a history.

**Fix.** Only a site that still runs a process which has founded it skips unknown sites. Any other start waits for every site that is not retired, and a site that
awaits its import now answers. An answer from a node with more sites in its cluster file does not count. An import stores the source's last item of
each shard. A majority of sites would not do: in the first history, the restored site is in two majorities that share no other site.

A site whose disks were all emptied founds itself again, and its disks and every answer equal those of a first start. So each node records its first start
in the cluster directory, and one that finds the record but no log does not count as a founder (`emptied_site_forks_history`). The record at first preceded
the log, so a start that failed in between counted as an emptying. A model tester found that, and the log directory is now created first (`failed_first_start_holds_writes`).

At first one replica without a record made the site count as new, although the two others knew better (`partly_reinstalled_site_forks_history`). A founder now
asks all three. A model tester showed that it also took the answer of a node that had replaced the emptied one (`moved_replica_makes_emptied_site_new`), so only
the first holders count.

**Remains.** Three machines that have all lost that record too, or could not write it, have the files of a first start (`reinstalled_site_forks_history`, expected to
fail). They must act as they did then, because any two new sites are documented to exchange writes. Requiring the answer of one fixed site would be safe, but
would hold the writes of deployments that start that site last.

**Cost.** A site whose nodes all restart while another has never been started now waits for it, or for `site resume`. So does one whose cluster file
is older than that of a peer. So does a site that is emptied and started again before its first use, or that loses a topology replica in its first second, before any peer has answered. An import opens a second snapshot. Sites that an earlier release imported learn the last item with the next write.

**Test.** `a_lost_log_is_remembered_across_starts`, `a_site_that_is_restored_from_before_its_first_contact_sends_nothing`,
`a_site_that_is_restored_with_a_layout_from_before_an_addition_sends_nothing` and `an_imported_site_detects_a_restore_of_its_idle_source`.
