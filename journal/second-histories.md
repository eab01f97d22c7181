# Two histories of one origin

## Problem

`site resume` and `site create` let a site send without the answers of all others. If it had lost history, some sites
[merged one history and some the other](bugs/membership/second-history-splits-other-sites.md).

## Options

| Option | Verdict |
|---|---|
| A new origin id for each unverified start | It alone would keep all sites, and let a site send [beside a cut-off one](restart-during-partition.md). One id names a site in routing, version vectors, inode numbers and retirements, and a site would have to merge its own former origin. Not built. |
| Merge both histories under one id | Unsound. Both allocate inode numbers from the same counter, and the merge rules take two operations of one origin as ordered. |
| A running hash of each stream | It needs a new field in each shard's state and in each batch, and existing logs have no start value. |
| **Compare the last item at every append** | Built. As in Raft, two logs with a common item are then equal up to it, so a nanosecond timestamp does the work of the hash, also for old logs. |

## What was built

- A relay compares the receiver's position with its inbox, as the origin did. A receiver refuses a batch that contradicts its last item, and a sender
  no longer skips to a position that it has not compared.
- The first version stopped there. The site with the later history then still merged the other's own operations, whose dependencies it
  seemed to have. A probe now carries the sender's positions of all third origins, so that stream does not start.
- The site that has got further refuses itself. The other has merged nothing that depends on the later history, because it lacks those timestamps.
  So the existing refusal and retirement are the repair, and no report needed a new field.

Detection alone costs a healthy site. Two rules make that rare:

- Each unverified start publishes a merge record. A backup of a stopped site lacks the record of the next start, so any peer that has heard that start refuses it.
- That record at first stopped only the topology shard. A data shard still filled the peer's inbox, which then refused the first history from a relay.
  So no shard sends to a peer before all have been compared with it, also after `site resume`. Leaderships move just after a start, so the followers copy the list of those peers.

## A second founding: an attempt that was removed

A founder waited for the first other site of the cluster file, so two foundings shared a witness that had the record of the first. That passed
`recreated_site_splits_other_sites`, and failed `emptied_site_is_not_founded_again`, in which the first and the third site exchange a file alone.
`failed_first_start_holds_writes` needs the same of the first and the second. No witness is in both pairs, and the second founding sees exactly what a first one does.
Only the order of the two `site create` commands differs in that case, and a rule on that would fail with the other order. So while any two new sites may
exchange writes, the nodes cannot tell the two foundings apart.

## A second founding: proof at the authority

The authority can, if its record of a creation cannot go back unnoticed. The shortcut of a founder, which waits for no unknown site, now needs proof that
the founding is the first. Without proof the site waits for all others, as after a restart. The holder of a first history then refuses it before any site has
merged the second, so no healthy site has to be rebuilt. The replication path is unchanged.

| Proof | Verdict |
|---|---|
| None: every founder waits for all sites | Sound in every case. But a cluster could not start site by site, which two cases and the manual require. |
| The permit exists | The rule of 0.4.0. A backup brings the permit back. |
| A permit that expires | A restore within that time passes, and a slow rollout does not. |
| A token in `/dev/shm` | It also detects a rollback of the file system. But it is outside the cluster directory, any user can create it, and a container or a logout loses it. |
| **The permit is the file that `init` wrote** | Built. `init` records its inode number and ctime, which no copy keeps. A disk image keeps both, so the boot id is recorded too. |

A wrong "unproven" costs only a wait, which `site resume` ends. Refusing the creation instead would leave no way to create a new site after a restore of the authority.

The same proof does not help [a restart beside a cut-off site](restart-during-partition.md), so `restart_beside_cut_off_site` still fails. A power loss
changes the boot id. Without the boot id, a snapshot of a node's disk would pass as the original, and such a restore is detected today.

## Limits

- A rollback that keeps the boot id, the inode number and the ctime still proves a second founding: that of a mounted file system, or of a virtual
  machine with its memory. So does the original authority after a copy has founded the site. The fork is then reported, as before.
- A resumed site whose reachable peers have heard nothing since the backup still sends a second history, and those peers must be rebuilt.
- Sites compare when a stream starts. One that is running while the fork arises can pass dependent operations until the relay's probe, which follows a stall of 5 s.
- The refusal is in memory. After a failover, the site accepts writes until the next probe of a site with the other history.
- A third site that receives both histories from two relays at once can mix them, if neither has an item where their batches overlap. The two relays still find the fork.
