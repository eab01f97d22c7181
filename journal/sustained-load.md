# The decay under sustained load

**The decay is smaller, and has not ended.** The first changes below saved 4% of the CPU, and stored 32% more. [All of 0.5.0](#the-result-of-050) saves 20%. [Later changes](history-expiry.md) have replaced a part of this policy.

## Problem

Five sites of three nodes on one 32-core machine, with 15,000 calls a second each: the rate of 0.4.0 falls and its latency rises for as long as the load
lasts. 0.3.0 held that rate for 60 s. Benchmarks of 6 to 15 s had hidden it, because recovery points retain all history for 30 to 60 s. Profiles gave two causes:

1. Compaction rewrote retained history. A collection merged all runs of a family, and overwritten headers started merges that freed few of the bytes that they rewrote.
2. A merge step over 256 KiB became an installed run. Busy processors make cuts large, and the runs then slowed local reads.

## Decisions

- **A collection merges only the oldest runs:** as many as maximize three times the dropped rows minus the rows read. Runs are roughly in time order, so retained history
  stays where it is. Garbage counts only if no newer run overlaps it in time, so that no merge repeats for ever. The trigger and the format are unchanged.
- **The filter folds the deltas before such an overlap.** Otherwise the header of a busy directory would never be folded.
- **The rules for garbage and for size count the history files that a merge of rows rewrites.**
- **A step becomes a run only while merges write over 8 times as much to the shard as local calls.** Five equal sites give 4. A token bucket smooths the ratio.
  A partial cut is no sign of a backlog, because overload causes it too.

## Options for compaction

One node's checkpoints were recorded for 130 s (two sites, two shards, 6,000 calls a second, a write buffer of 16 MiB), and replayed without threads.
They had 5.1 million history rows. The counts are deterministic. The CPU is of one replay on a busy machine, and includes the checkpoints.

| Policy | Rows that compaction reads, millions | Of them history | CPU, s | Mean stored, MiB | Mean files |
|---|---|---|---|---|---|
| No history rows | 7.2 | 0 | 3.2 | 35 | 44 |
| No compaction | 0 | 0 | 2.6 | 276 | 959 |
| 0.4.0 | 27.6 | 20.1 | 12.8 | 91 | 62 |
| **Chosen** | 18.3 | 11.6 | 8.5 | 109 | 80 |
| Also collect once half of the oldest runs is garbage | 20.1 | 12.6 | 9.3 | 105 | 80 |
| No second merge by size below 16 runs | 19.4 | 12.5 | 8.8 | 109 | 86 |
| The same below 24 runs | 16.5 | 9.9 | 7.8 | 110 | 88 |
| No compression | 18.3 | 11.6 | 7.2 | 154 | 80 |
| Compression from 1 MiB on | 18.3 | 11.6 | 8.5 | 106 | 80 |
| Half as many checkpoints | 13.7 | 8.9 | 7.5 | 116 | 73 |

Each variant is added to the chosen policy. That policy reads a history row 2.3 times, against 3.9. Two reads are the least while files are compressed: one to merge and
compress the row, and one to drop it. The limit of 24 runs was rejected because event loops probe each run, and a long partition would keep the tables at that limit.

## Five sites

`metadata --rate 15000 --duration 90 --directories 20000 --shared-entries 30000` on tmpfs, in two series of three runs that alternated with 0.4.0. All were verified.
Two runs of 0.4.0 are left out, because their processors waited for the host for 9% and 17% of their CPU time. They completed 11,080 and 8,720 calls a second.

| | Completed per second | Local p99, s | Visibility p99, s | CPU, µs | Stored at the peak, GiB | Stored at the end, GiB |
|---|---|---|---|---|---|---|
| 0.4.0, first series | 13,690; 13,930 | 6.9; 6.3 | 5.8; 5.9 | 399; 399 | 13.8; 14.0 | 8.2; 8.6 |
| **Chosen** | 14,150; 13,790; 14,060 | 4.6; 6.7; 5.4 | 5.5; 5.5; 5.8 | 373; 391; 383 | 17.5; 16.2; 16.6 | 11.6; 10.6; 11.1 |
| 0.4.0, second series | 14,190; 13,150 | 4.5; 10.5 | 6.7; 6.2 | 388; 421 | 15.2; 13.7 | 9.5; 8.7 |
| Chosen, with twice the write buffer | 13,930; 14,810; 13,920 | 5.4; 1.0; 6.2 | 6.0; 4.6; 5.8 | 362; 345; 366 | 18.2; 16.7; 18.9 | 11.2; 14.4; 12.3 |

Only the CPU and the stored bytes differ by more than the runs of 0.4.0 do. The two changes were not timed separately. In three of the six runs of 0.4.0, and in four
of the six others, between one and four calls timed out.

The last row also appended equal key heads to an index without a search. It was not kept: it did not end the decay either, and the largest process grew from 1,050 to 1,330 MiB.
Its counters show that no row was installed in a run, against 320,000 to 405,000 a second at a site of 0.4.0. With it, `catch-up --backlog 1500000 --rate 3000 --shared-entries 30000`
converged in 4.2 to 5.3 s, against 4.9 s, with a local p99 of 104 to 136 ms, against 88 ms.

## What stands in the way

- **Merges wait.** Late in the runs of the second series, a site finished one merge a second. The topology shard waited for locks for 53% to 58% of the time, and worked for 9% to 11%, with
  either build. The lag then lowers the rate of local calls.
- **The machine is full.** 75,000 calls a second at 383 µs need 29 of the 32 cores, without the clients.
- **History still costs** more in the engine than the rows themselves: 8.5 against 3.2 s in the replay. A policy can save little more. Fewer history rows would: 28% of them are deltas
  of directory headers, and all are retained for the whole window.

## Wrong guess

I expected a third less work in the engine, and no installed runs, to end the decay. Compaction was only about a sixth of the nodes' CPU.

## The result of 0.5.0

Release 0.4.0 (`273e06c7`) and commit `73a8b17e` ran alternately on an idle 32-core machine, with a new cluster on tmpfs for each command. That commit has [the expiry of history](history-expiry.md),
[event loop cycles](event-loop-cycles.md) and [overlapping merges](overlapping-merges.md), but not [the later fix of the cycles](bugs/locks/cycles-delay-queued-calls.md).
The processors waited for the host for at most 1.2% of a round's CPU time. All six runs were verified, and no call was refused.

    pandofs bench metadata --rate 15000 --duration 100 --directories 20000 --shared-entries 30000

| | 0.4.0 | `73a8b17e` |
|---|---|---|
| Completed per second | 12,702; 13,317; 12,317 | 13,097; 14,269; 13,543 |
| Local p50, s | 4.3; 2.4; 4.1 | 1.7; 0.78; 1.9 |
| Local p99, s | 14.7; 10.3; 16.9 | 11.7; 4.4; 9.1 |
| p99 of the median second in the first 30 s, s | 0.75; 0.54; 0.83 | 0.32; 0.29; 0.40 |
| The same in the last 30 s | 12.3; 9.4; 14.9 | 10.2; 4.3; 7.6 |
| Visibility p99, s | 6.2; 6.0; 6.4 | 2.8; 3.9; 3.1 |
| CPU, µs | 443; 419; 447 | 356; 336; 355 |
| Calls without an outcome | 7; 19; 0 | 0; 0; 0 |
| Stored afterwards, GiB | 8.3; 8.7; 10.2 | 12.6; 8.3; 13.3 |
| The whole command, s | 131; 129; 129 | 111; 126; 111 |

CPU, visibility, the p50 and the early p99 were better in every run. The ranges of the rate and of the whole p99 overlap. The size was read when the command ended, so the
shorter commands left less time for history to expire. Both builds were slower than in earlier series on other hosts, where 0.4.0 needed 388 to 421 µs, and
a build with only the changes of the storage engine 298 to 322 µs over 65 s. Whether the later changes cost throughput here was not measured.

    pandofs bench catch-up --backlog 10000000 --shared-entries 100000

| | Convergence, s | Local p50, ms | Local p99, ms | CPU, µs | Stored afterwards, GiB | The whole command, s |
|---|---|---|---|---|---|---|
| 0.4.0, verified | 48.7 | 30 | 394 | 131 | 13.1 | 335 |
| `73a8b17e`, first run | No result | | | | 15.3 | Stopped after about 340 |
| Second run, verified | 34.3 | 55 | 440 | 93 | 15.2 | 340 |
| Third run | No result | | | | 15.0 | Stopped after about 330 |

Three earlier runs of 0.4.0 converged in 51 to 63 s. I expected the command to take 270 s, and set its timeout too short. The phase of the stopped runs is unknown, so a slower
convergence in them is not excluded. A load of 300 s, and `--shared-paths`, were not run.

## Below saturation

Does the cost keep growing, or is 15,000 a second only more than the machine's steady capacity? An overloaded run cannot tell, because its queues grow either way.
So 0.4.0 and `ac2957fb` ran alternately at a lower rate. All six runs were verified. The first run of 0.4.0 is left out of the table: its processors waited for the host for 9% of their CPU time, and it completed 10,150 calls a second.

    pandofs bench metadata --rate 12000 --duration 210 --directories 20000 --shared-entries 30000

| | 0.4.0 | `ac2957fb` |
|---|---|---|
| Completed per second | 11,991; 11,995 | 11,993; 11,994; 11,996 |
| Local p99, ms | 260; 218 | 177; 139; 153 |
| Visibility p99, s | 2.3; 2.0 | 1.4; 1.0; 1.1 |
| CPU of the nodes, µs | 456; 455 | 374; 377; 374 |
| CPU of the whole machine, µs: seconds 15 to 45 | 512; 519 | 381; 381; 389 |
| Seconds 90 to 120 | 538; 530 | 454; 455; 448 |
| Seconds 180 to 210 | 537; 546 | 469; 469; 460 |
| p99 of the median second, ms: seconds 15 to 30 | 124; 130 | 120; 93; 123 |
| Seconds 90 to 105 | 264; 253 | 171; 144; 171 |
| Seconds 195 to 210 | 303; 283 | 262; 185; 194 |

The cost rises by a sixth at about 45 s, when the first history expires, and by 3% in the 90 s after the second 105. So most of the decay is one step: 75,000 calls a second at
455 µs would need 34 cores. The latency still rises slowly, as the tree and the stored bytes grow, and this run does not show where that ends.
