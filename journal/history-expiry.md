# History that expires without being rewritten

**The CPU of an operation fell by 15%, to 306 µs. The targets of 250 µs and 10 GB are missed by these changes alone.**

## Problem

After the [first changes](sustained-load.md), compaction still read each history row 2.3 times. In a profile of three sites under load, the engine had about 36% of
all samples: 14% on the event loops, 11% in checkpoints and 10% in compaction. No function of it had over 2%. The retained span cannot shrink, because a later operation
of the origin decides whether earlier content is needed.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| When is a history file read? | At its expiry, once. Merges of rows skip it, so their inputs are no longer adjacent. A run that can replace or delete a key of another keeps the old order. | Deleting it unread. Its deltas must be folded into their base, and its deletions must cancel older rows. A pin also needs some of its rows. |
| Where is the live version's history? | Still a stamp on the row. A merge now takes the stamp from the cursor of the row, and a row with one write bypasses the filter. | History files with all rows. That doubles the resting metadata. |
| Compression | Each history file, when it is written, in blocks of 8 KiB. | |
| The number of history files | Up to 64 in a family. Then the eight smallest consecutive ones are merged. Reads as of a timestamp skip the later files, so a snapshot does not pay for them. | No limit. A long partition retains all history. |
| When are rows merged? | Below 16 runs, and below 64 while merges install runs, only once reads have spent as much on the inputs as the merge costs. Each run counts a sample of the tests of its filter, and its seeks. | A larger growth factor. Listings seek in every run, and the benchmark has none. |
| Inboxes | Large log runs stay as they are up to 64 files. A partly discarded run is rewritten only if four fifths are discarded. | |
| The write buffer | An intent is stored only if a checkpoint or snapshot precedes its resolution. A row that is overwritten at once reuses its record. A write is charged the 40 bytes that it takes, not 56. | Twice the buffer, which costs [280 MiB](sustained-load.md#five-sites) in the largest process. |

## Each change by itself

All reads and writes of one node were recorded for 100 s (three overloaded sites, six shards, 1.1 million calls after the setup), and replayed on one thread with a write buffer of 18 MiB.
Each row adds to the one above. The counts are deterministic.

| | Checkpoints | Rows that compaction reads from history files, millions | Other rows, millions | Written, MB | Mean stored, MiB | Mean files |
|---|---|---|---|---|---|---|
| Before | 94 | 5.5 | 8.3 | 1,391 | 156 | 285 |
| History files wait for their expiry | 94 | Not counted | Not counted | 1,194 | 145 | 672 |
| Write buffer and inboxes | 71 | 2.4 | 7.9 | 1,124 | 147 | 583 |
| Merges that reads pay for | 71 | 2.4 | 6.2 | 996 | 147 | 593 |

The machine had a load of over 100, and the CPU time of one build varied by a third. So only replays that ran side by side are compared. The times are those of the
event loop's part and of the background's, in seconds.

| Step | Without it | With it |
|---|---|---|
| History files wait for their expiry | 8.2 + 15.6 | 7.5 + 12.3 |
| Write buffer and inboxes, with prefetched appends | 7.5 + 12.2 | 6.3 + 9.5 |
| Both | 6.5 + 11.3 | 6.1 + 8.7 |

Computing the masks of the filters once for each read lowered their share of the replay's samples from 2.4% to 1.9%.

## Five sites

`metadata --rate 15000 --duration 65 --directories 20000 --shared-entries 30000` on tmpfs, in alternating runs on an idle 32-core machine, without and with all of these changes. All were verified.
The stored sizes include the logs.

| | Completed per second | Local p99, s | Visibility p99, s | CPU, µs | Stored near the end of the load, GiB | Stored afterwards, GiB | Calls without an outcome |
|---|---|---|---|---|---|---|---|
| Before | 13,820; 14,320; 14,950 | 4.9; 2.4; 0.54 | 6.3; 5.2; 3.8 | 386; 359; 333 | 14.9; 14.4; 13.5 | 10.2; 11.0; 11.6 | 2; 1; 0 |
| After | 14,710; 14,970; 14,800 | 1.1; 0.22; 0.73 | 4.3; 2.1; 3.8 | 322; 298; 306 | 13.9; 11.2; 13.2 | 12.7; 12.6; 12.6 | 1; 0; 0 |

Only the CPU, and the size afterwards, differ by more than the earlier build's runs do. That size is 15% larger, and its cause was not examined. A load of 65 s cannot show that the decay has ended.
**The catch-up was not measured** with the new rules for installed runs and inboxes, which only tests of file counts cover.

## What failed

- **A row cache of 1,024 slots**, which would stay in the processor's cache, read 9% more blocks and was not faster.
- With 64 history files, a debug build checked each inserted history key against all of them, and one test took 341 s. A point read now skips the files whose timestamps exclude its key.

## What stands in the way

- **The write buffer still holds a copy of each history row:** 28% of its bytes, and of the writes that a checkpoint sorts. Deriving them from the row's own record needs a chain of versions in each
  section, and a second source for history reads. It was not built.
- **Reads are cache misses.** A read of an unchanged row searches the active layer, a frozen one, the row cache and each filter, and then copies a block from the kernel. Each checkpoint empties the row cache.
- **Each checkpoint folds the header of every changed directory,** which reads it from the engine.
- **Stored bytes.** Expired history stays until it is a third of all rows, and outputs below 4 MiB are not compressed. The tables also have twice as many files.
