# Overlapping merges, and the size of their cuts

## Problem

A merge waits for its slowest shard in each step. On five sites of 40 machines, 0.5.0 before this work needed about 95 s for a backlog of 30 million.
At the site that was cut off, a merge of 219,000 operations took 689 ms. The median data shard answered for 180 ms of those and the slowest ones for 584,
and the machines were 46% idle. At 30,000 calls a second, a cut was 0.3 to 1.1 s old when its merge started, and
[one slow node stopped all merges](bugs/merges/slow-shard-stops-merges.md).

## Decisions

| Change | Why it is sound |
|---|---|
| **Rounds start shard by shard.** The topology shard's search no longer waits for the early round of the data shards. That round also starts when a data shard needs half as long again for step 0 as the median one | Names depend only on the final claims, and step 1 could already run twice. All operations on one record or on one directory's attributes come from one shard |
| **Drafts.** In a backlog, a data shard computes the next cut's file records from a snapshot, on one thread, beside the running merge. Step 0 takes the locks, keeps the valid drafts, and computes the rest | A transaction releases its locks in the turn in which it is applied. So a lock that was not released since the snapshot covers unchanged rows |
| **Whole cuts.** The budget is 1 s instead of 250 ms while that would finish all that has arrived. The cut that follows comes from a new poll | Only sizes change |
| **The faster of two merges sizes a cut**, so one stall does not halve it. Calls that wait for a merge limit the size only if they outnumber those that the limit on calls delays | The same |
| **A call that is queued for its first lock does not hold the watermark.** Before, it kept its site's later writes from all other sites until the merge had ended | It takes its timestamp after the grant |

No message or row has changed, so nodes of 0.4.0 take part in the same merges, without drafts.

A draft has the timestamp of its snapshot, which a deleted file stores for its collection. Generations advance between two jobs, and would have counted that
timestamp as merged one job too early. So a shard reports a watermark below its drafts. Its streams do not wait for them.

A plan has 32 drafts for each thread, and a changed record discards one. Records that the running merge has locked are left out from the start.

**Why small cuts spiral.** The budget counted the wall time of the slowest shard, much of which is the wait for an event loop or a processor, whatever the cut's size.
In a model with 200 ms of that and a load of half the capacity, whole cuts settle at 400 ms. The budget of 250 ms instead left a backlog that grew to 4 s, and a backlog
of 0.5 s limits all local calls. The test `site_that_can_keep_up_merges_whole_cuts_although_they_exceed_the_time_budget` is that model.

## Measurements

A backlog of 1.7 million from one origin was replayed into three nodes with six shards, on 7 cores of a busy machine. The rate was 333,000 and 246,000 a second before, and
231,000 with the first two changes. That shows nothing, except that an overlap needs idle processors. A merge of 207,000 operations kept the drafts of 71,000 records.

Five sites of 40 machines then ran 30,000 calls a second again, with the fix for slow nodes, the first three changes, the rule for blocked calls and other work of this release, on other machines.
Each row is one run, and gives the range of the five sites. **The gains of the single changes were not measured**, nor was a catch-up at this size.

| | Merged per second | Age of a cut at its start, ms | One merge, ms |
|---|---|---|---|
| Before | 21,000 to 96,000, with stops of up to 50 s | 326 to 1,149 | 636 to 1,667 |
| After | 135,000 to 146,000, without a stop | 75 to 245 | 350 to 1,006 |

At the site with the largest cuts, steps kept the drafts of 18,900 records a second, and discarded 78.

## Wrong guess

I took the order of the messages in step 1 to be free. The first version gave an early round whatever had arrived, also from the topology shard. A shard then reported a
removed directory as empty before a late data shard had sent its file, and the directory was not revived. One of 400 simulator seeds found that before the change was
merged. The topology shard's messages [now always come last](bugs/merges/late-shard-loses-moved-file.md).

## Not built

- **Two jobs with locks.** The topology shard needs the committed result of the previous merge for its step 0, so only the data shards' step 0 could start early. Drafts
  give that without a second staged job in each log, and hold no lock for longer.
- **Drafts outside a backlog.** The cut would have to be chosen a merge earlier, which adds as much to the visibility as the shorter step saves.
- **Late locking of entries.** In the catch-up on 40 machines, all 18 blocked calls of each second waited on the topology shard, and none on a data shard.
- **Polls that combine the reports of different directives.** The checks for rollbacks and the audits of new leaders rely on all shards having answered the same one.

## What stands in the way

The topology shard's steps, the commit and the rounds for races are still in series. In that catch-up they took 333, 68 and 55 ms of a merge, and the topology shard
alone would need 29 s for the backlog.

**Visibility at the peak is still seconds.** A merge needs 6 to 7 µs for each operation, so it is busy for 85% to 95% of the time, and whole cuts settle at 350 to 1,000 ms. At the site with the
largest cuts, the median data shard worked for 95 ms of a merge and answered after 230. The rest is round trips, the log, and the wait for each receiver of a direct message to confirm it. They
were not measured apart. That confirmation lets one slow node delay all senders, and is the next thing to remove.
