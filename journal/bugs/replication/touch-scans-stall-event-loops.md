# The scans of touches stalled the event loops (partly fixed)

**Found by** a benchmark after a series of fixes. Five sites on one machine no longer held 12,000 changes a second, although an operation took hardly more CPU.

**Cause.** [Write activities](../../write-activities.md) record a touch for each rename and unlink of an empty file too, and three in four files of the benchmark are empty.
Each leader decodes all touches of each origin every 3.75 s. It did so on its event loop, in pages of 1 MiB. A node with four shards and four origins has 16 such scans, and each may take a tenth of the time.
Files with content had that cost before, so the benchmark had been hiding it.

**The search.** One binary had a switch for each suspect. Each row has two runs of `bench metadata --rate 12000 --duration 85 --directories 20000 --shared-entries 30000` on an idle machine.

| Build | Completed per second | Local p99, ms | Turns over 16 ms, per million calls |
|---|---|---|---|
| `ac2957fb`, before the fixes | 11,992 and 11,994 | 140 and 132 | 16 and 15 |
| `7bf2f39c` | 11,556 and 11,710 | 2,347 and 1,667 | 242 and 142 |
| The same, with cycles beside idle cores | 11,755 and 11,901 | 1,541 and 749 | 134 and 108 |
| The same, without touches of new empty files and path hashes of unlinks | 11,985 and 11,981 | 218 and 250 | 25 and 28 |
| With both switches | 11,982 and 11,984 | 214 and 260 | 27 and 23 |

Wrong guesses were the checks of opened directories, and the removal of cycles beside idle cores. Eight earlier runs were useless, because their host withheld up to a third of the processor time.
Only the bytes of the log, which rose by 9%, pointed to the right commits. Two profiles on a busy machine showed about 1% for touches.

**Options.**

- Omit the touches of empty files again. Rejected: a job whose attempts leave empty outputs would outlast the only whole version, which is a loss.
- Scan less often. It was not tried, because the work on expired rows stays the same.
- Decode and classify the rows on the threads for blocking work. This was built. It changes no decision.

**Result.** Each cell has three alternating runs.

| | 0.5.0 | 0.4.0 |
|---|---|---|
| 12,000 for 90 s, at `64dcbc21`: completed per second | 11,942, 11,973, 11,978 | 11,995, 11,991, 11,991 |
| Local p99, ms | 428, 334, 303 | 166, 133, 139 |
| Visibility p99, ms | 2,574, 2,157, 1,957 | 1,534, 1,232, 1,312 |
| CPU, µs | 378, 376, 365 | 445, 444, 443 |
| Turns over 16 ms, per million calls | 44, 34, 34 | 31, 12, 12 |
| 15,000 for 100 s, at `ef53c43d`: completed per second | 13,145, 13,307, 13,122 | 12,546, 14,356, 14,115 |
| Local p99, s | 11.3, 9.9, 11.5 | 15.3, 4.0, 5.8 |
| Visibility p99, s | 3.1, 2.9, 3.2 | 6.2, 5.9, 5.8 |
| CPU, µs | 374, 369, 372 | 440, 391, 391 |

**What remains.** At 12,000, the p99 is still over twice that of 0.4.0. The loops store 6% more log bytes, and the rest of the gap is unexplained.

**Test.** Only the benchmark shows the bug. The cases of unfinished rewrites check that the scans keep and free the same versions.
