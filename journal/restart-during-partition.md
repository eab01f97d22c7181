# A restart during a partition: a design that was removed

The rule below was in the product from 1c439037 to the commit that added this paragraph. [Why it was removed](#why-it-was-removed) is at the end.

## Problem

A site whose nodes had all restarted sent nothing until every other site had answered, because [only they can tell a power loss from a restore](bugs/membership/f108-restarted-site-waits.md).
In a partition of 12 hours, a power loss left the rest of that time without a second copy.

## What is possible

Take three sites, A, B and C. Either A may send to B without C's knowledge, or a restarted A may trust C alone. Both together fork A's stream after a restore, whatever is stored
or timed: the lost history can be a few milliseconds long. So any rule that keeps A's origin id must give up one of the two in each state. It can only choose which.

| Option | Verdict |
|---|---|
| A new origin id for each unverified start | The only complete answer. Origins index all version vectors, streams, inboxes, inode numbers and retirements, and a site would have to merge its own former origin. Not built. |
| Each item is merged only once two other sites have it | It adds a round trip to the lag, and two sites could not exchange writes beside a third that is cut off. |
| Send to the inboxes, but let nobody merge | A second copy that users cannot see, and that a retirement would take for history. |
| The other sites store which sites A has stopped sending to | It needs a durable, ordered record at each, which the stream already is. |
| **A logs that itself, and ends it by an item of its stream** | Built. A restore to a state with the suspension lacks that item, which the existing comparison with the witnesses finds. |

Each shard keeps its own suspension, so no directive of a deposed topology leader and no restore of single shards can break the argument. Relays are not suspended: what they
pass on, a witness has.

## Cost

- A suspension ends only once a witness has the marker. If the partition *flips*, so that A reaches only suspended sites, A sends nothing where it did before. With five sites, that takes the
  loss of three links while the fourth returns. `status` names the witnesses, and `site resume` or their retirement ends the wait.
- The delay of 30 s keeps flapping links out of that state. So a cut in the last 30 s before the restart still holds the writes, and `restart_beside_cut_off_site`, which has no time
  between the two, still fails. `restart_during_long_partition` passes.
- After a partition of over 30 s, a site's first batch waits for one commit and a round trip to a witness.

## A wrong first version

It asked only the witnesses that were still active. A model tester let the marker reach one witness, retired that one, and restored the site, which the other witness then verified
(`retired_witness_hides_restore`). The row now lists the sites that were retired when it was written, and counts for nothing after a further retirement. A verified shard writes it again.

It also sent the marker only directly. If the suspended site returned while the link between the other two failed, both held their writes, against P4. The suspended site
now forwards the batches to a witness without keeping them.

## Limits of the argument

- A witness counts only if it has verified its own history, because two sites that are restored together have both lost the marker. So two sites that restart during one partition both wait.
- A witness that is restored from the same backup, and then verified by the suspended site or by `site resume`, can have lost the marker unnoticed.
- `site resume` ends a suspension without a witness, so a backup from within that suspension is no longer detected without the suspended site.
- Retiring all witnesses ends a suspension without one. A retired site that still runs can then vouch for a backup from before its retirement.

## Why it was removed

- **It weakened replication that works in 0.3.0.** After a partition flips, two sites that reach each other exchange nothing. A site that merges through one-way links then also waits for
  operations that depend on the held ones: `no_merge_widens_the_audience_of_content` stalled at seed 1, with five suspended streams and 2,471 lowered cuts. The design took the flip for rare, and a random test met it within an hour.
- **It added ways to an unnoticed fork.** One was found and fixed, and the three above remained. Without the rule, a restored site waits for every holder of its lost history.
- **It did not solve the reported case.** `restart_beside_cut_off_site` still failed.

A new origin id for each unverified start remains the only design that has neither cost.
