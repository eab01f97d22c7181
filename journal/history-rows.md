# History rows

## Problem

Recovery points, retirement and snapshots all need the tree as of an earlier commit, on every replica, including a rebuilt one.

## Options

| Option | Verdict |
|---|---|
| Pin the engine's runs | A rebuilt replica lacks them. |
| Undo rows | Each write needs a read, and followers otherwise read nothing. |
| Versions among the live rows | Listings would pass old versions. |
| A second row for each write, in separate key families | Chosen. It reads nothing, but doubles the resting metadata. |

## Decisions

- **The horizon does not follow the watermarks.** Those stand still on an idle site, so the chunks of the last deleted file would never
  be freed. The topology leader derives it from its pending transactions instead. So a transaction can pin its own timestamp without a race.
- **A timestamp does not identify a write.** One transaction can write a row twice, and two coordinators can give their deltas one
  timestamp. The key also has the index of the write, and for a delta the coordinator.
- **The filter folds deltas and drops deletions only where no other run overlaps in time.** Deltas arrive out of timestamp order, and a
  Raft snapshot arrives in key order, so the order of the runs proves nothing.
- **The trigger** is a histogram in each run: how many rows become garbage when a timestamp is released. At a third of the rows, all runs
  of the family are merged.
- **Path hashes are not migrated by a walk of the tree.** An older directory gets its hash from the topology shard when a call first
  needs it. A walk would have missed the directories that an unmerged backlog creates later.
- **`Unlinked` rows are written to the home shard as well as the partition.** Moving them home at `rmdir` would be a transaction of
  unbounded size. The price is a second shard for each unlink of a file with chunks in a split directory.

## What failed

The filter changes the last byte of a key when it turns a delta into a put. A table remembers *gaps*, key ranges without rows, and assumed
that compaction adds no key. The changed key fell into the gap before it, and scans lost the row: 9 of 40 simulator seeds failed. The first
fix covered only the gaps that a scan records, and missed those that a checkpoint shortens. For the same reason, a read takes all
deltas of a row in one scan.

## Cost

The target was 5% of the CPU of `bench metadata`, and it is missed. These are three alternating runs of release builds on an idle machine, with
three sites and `--rate 3000 --duration 20`. The first build differs only in that `derive_history` yields nothing.

| | CPU for each operation, µs | Local p99, ms | Disk of all nodes afterwards |
|---|---|---|---|
| Without history rows | 764, 780, 783 | 6.8 to 8.2 | 3.1 GB |
| With them | 825, 857, 870 (+9.9%) | 9.0 to 10.5 | 6.2 GB |

From a profile of a debug build with a tenth of the initial entries I had estimated 4%, so the cost probably grows with the tree. In that
profile `derive_history` took 0.45% of the nodes' CPU, all appends to the write buffer 1.6%, and all compaction 2.1%. No saving was tried.

## Open points

- The next step is a profile of the full benchmark. Candidates are the compaction of the setup's history rows, which can continue into the
  measurement, and the more frequent checkpoints: history rows count towards the write buffer.
- A row and its newest history row now [share their bytes](sorted-runs.md). The figures above precede that.
- The filter buffers the history of one row, and a read of a busy directory's header applies all its unfolded deltas on the event loop.
- The collector scans the history of all files in addition to the live rows.
