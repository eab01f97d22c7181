# The catch-up of five sites

## Problem

The replay of one origin cost 16 µs for each call, but a catch-up of five sites cost 120 µs, and was [no faster than in 0.3.0](catch-up-regression.md).

## Where the time went

**The two figures count different things.** `catch-up` divides the CPU time of all 15 nodes by the calls. The site that was cut off merges 80% of the
backlog, and each other site 20%, so a call is merged 1.6 times. The 15,000 local calls of each second are included too, and they and their merges take about a third of the machine.

**The cost of a merged call depends on the size of its cut.** One backlog of a million calls was recorded on five sites, and replayed after a restart, on 4 cores of a busy
machine and on tmpfs. The table has the CPU time of the site that merges 800,000 calls from four origins. Such runs vary by about 20%.

| Calls in a cut | CPU for each call, µs | Shares |
|---|---|---|
| 15,000 to 60,000, as flow control chose them | 49, and 39 on a quieter host | Event loops 30%, compaction 17%, checkpoints 13% |
| 240,000, forced | 25 | Steps 37%, event loops 25%, checkpoints 12%, compaction 7% |
| 240,000, after the changes below | 21 and 22 | |

So the first task was to find what keeps cuts small. Causal dependencies, the window of the streams and the polls did not.

| Cause | Evidence | Change |
|---|---|---|
| Local calls that wait for the merge | On 32 cores, cuts fell from 390,000 calls to 45,000 and rose again, twice in one catch-up. Of 187 blocked calls in a smaller run, 172 were directory moves that waited for the search of [private directories](private-directories.md) | Such moves now pass. The size follows the share of blocked calls in proportion |
| The budget of 250 ms below a lag of 4 s | On 37 shards, the median shard worked for 100 ms of a merge of 460, and the budget counts the slowest. At 30,000 calls a second, lag grew and calls were limited on half-idle machines | The budget grows by 250 ms for each 0.5 s of lag, up to twice the time for which a merge waits |
| A checkpoint that was overdue for an instant | One such report by any shard halved the cut and paused for 500 ms | Only the state at the end of the merge counts |
| The start | Two cuts are planned at a time, so the limit grew fourfold only with every second merge | It grows with each |
| Maintenance | In a catch-up of 30 million on 40 machines, it took 100 to 490 ms after every second merge | At most a twentieth of the time |

The gains of these five were not separated.

## Other changes

| Change | Reason | Gain by itself |
|---|---|---|
| Compaction waits for 16 files while runs are installed, and yields more | It rewrote a row after 5 cuts and again after 25, on all shards at once | With cuts of 37,000 calls, 15% fewer rows rewritten and 8% fewer bytes written. CPU time did not change measurably. Five pairs of runs on a host at a load of 100 to 340 took 17 to 29 s with it, and 13 to 22 s without |
| One task reads and computes | A step changed threads about five times, and on two-core machines a thread waited for a processor as long as it ran | Not measured |
| A run is built and logged during the next step | It delayed the messages of step 0. A shard that has sent itself a message is sure to have a next step, so the protocol is unchanged | Not measured; that work was 15% of step 0 |
| Many rows become a layer that its first reader copies | Appending the rows of a cut of 50,000 calls blocked an event loop for up to 24 ms | Up to 16 ms of appending at 240,000 calls; CPU time unchanged |
| A reader never folds all deltas of a sealed section | It did so under the section's lock, for which local calls wait | Not measured |
| A worker reads the batches of a backlog | Reading them blocked the sender's loop for up to 18 ms, and was its largest source of long turns | Those turns fell from 414 to 54 ms, in two runs of different sizes |
| A scan opens a run with a large first row only when it reaches that row | Each scan of an inbox read one frame from each of its runs | Not measured; inbox reads were 1.7% of the CPU time |

## What failed

- **A limit for each origin.** After a heal, the streams arrive one by one, so a limit that suited one origin admitted four times as much. It had also remained from the
  previous backlog. With the faster growth, one cut had 1.1 million calls and kept its locks for 5 s. The origins now share the limit, and it falls when the backlog ends.
- **A budget that grows with the lag alone.** Where merges hardly wait, larger cuts gain nothing, and the limit on local calls then reacts only once a second. In the test of sustained
  overload, a site stayed 3 to 4 s behind, and `sync` exceeded its 4 s. The runs below had that rule.
- **The priority of the workers** looked like the cause of the slowest shards on 40 machines. The scheduler's statistics show that on those nodes all threads waited about as long,
  whatever their priority. The nodes led two shards, or lost up to half of their time to the hypervisor.
- **Deferred compaction gains little with medium cuts.** A checkpoint writes a file for each run and for each layer between two runs, so two checkpoints reach 16 files.
- **Sealing the table for each step** made the event loop check up to 1,024 remembered empty ranges each time. With unions, that was a quarter of the steps' CPU time. Short ranges are now dropped.
- **Zeroing huge pages** had 6% to 15% of the samples. That is the growth of a new process's heap in this virtual machine, and freed pages are already kept.

## Tombstones

Three sites on 4 cores ran `metadata` at saturation for 200 s, at 2,600 calls a second each. From the second minute on, a site had 59,000 to 140,000 tombstones
without a trend, and its nodes 390 to 570 MiB. So the growth of 0.1.0 has [ended](garbage-collection.md#directories-under-overload) at this size. Thirty minutes at the full rate were not run.

## On 32 cores

Five sites of three nodes ran `catch-up --shared-entries 30000` on tmpfs, with 3,000 local calls a second at each. Each row is one verified run. The host was not idle, so the table has
the time for which the virtual processors waited for it during the whole run.

| Backlog | Build | Convergence, s | Local p99, ms | CPU for each call, µs | Waits for the host, s |
|---|---|---|---|---|---|
| 4 million | `1b7d5997`, before | 24.5 | 280 | 146 | 658 |
| | With the five changes of the sizes, compaction and steps | 23.8, 17.1 | 346, 208 | 136, 109 | 149, 4 |
| 1.5 million, `--shared-paths` | Before | 16.1 | 311 | 226 | 88 |
| | With those changes | 10.8 | 389 | 159 | 16 |

## What stands in the way

- **On one machine, the other sites.** Even after they have merged their part, the four connected sites use 15 to 19 of the 32 cores for 12,000 local calls a second, their merges and the deferred compaction. The site that was cut off gets
  6 to 11. So 10 million calls in 20 s would allow about 17 µs for each merged call, against 21 to 25 in large cuts. The profile is flat: no function has more than 3%, apart from copies and page faults.
- **The local p99** is that of saturated processors. Each event loop is 50% to 70% busy, and a call passes several.
- **On 40 machines, the slowest shard.** Each of three rounds waits for it, and it takes about three times as long as the median. The topology shard's steps take about as long.
- **Header deltas** are still folded on each replica, for 5% to 9% of the CPU time. The leader can only write a whole header under an exclusive lock, which would stop the local calls in
  every popular directory. The alternative is to store deltas in runs, which changes the format.
- **Late locking is not built.** Where sites share objects, the share of blocked calls limits the cuts, and such a call waits for up to a whole merge.
- **Several merges in flight are not built.** The topology's step 0 needs the committed result of the previous merge, so only the data shards' step 0 could overlap it.
- **Pauses remain** after a slow commit or an overdue checkpoint, and are not replaced by a byte rate.
- Each frame is decompressed three times, for its validation, the ledger and the merge: about 4% of the CPU time.
