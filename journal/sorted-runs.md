# Sorted runs, table readers and shared history

## Problem

Storing and copying results took a third of a merge's CPU. Each replica appended every row on its event loop, sorted it for a checkpoint,
and rewrote it in compactions. [History rows](history-rows.md) then doubled all of that. Workers could not read a table either, because its active layer belongs to the loop.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How does a worker read? | The table seals its active layer. Once the readers are gone, it appends the later writes to that layer, and makes it active again. | Sealed layers that stay until a checkpoint. Small merges would add tens of them each second, and each read probes all. |
| Where is an installed run? | In memory, until a checkpoint copies its bytes. So it can travel in the Raft log, and replay repeats the installation. | A file that the log and the engine share. It saves one write, but needs its own recovery. |
| How does a run get its history, whose timestamp is chosen later? | The history family lists the same file, and its cursor derives the keys. | A second run with a placeholder, which doubles the bytes in the log. |
| How is the resting copy avoided? | A checkpoint or merge writes a family and its history together. A history row with the value of its row becomes a *stamp* of 13 bytes on that row. | Keeping only superseded versions in history. The first change of a row would need a read, and the filter would not see each write's successor. |
| Stream logs | Their own family, which is merged only from 24 runs on, or to free discarded rows. | Never merging it. A partition of 12 hours would leave thousands of files. |
| Priority of compaction | Slices of 16,384 rows run in threads at `SCHED_IDLE`. After a starved slice, the merge has the normal priority for as long. | An idle compaction thread. It would hold the locks of the manifest and of the run list while it starves. |
| The disk | A merge sleeps for as long as it has waited for its syncs, unless a family has 32 runs. | A byte rate, which needs the speed of the disk. |

Stamps change no logical row. So the filter, the reads and Raft snapshots are as before, and a bad pairing of inputs only saves less.

## Measurements

`crates/storage/examples/apply_cost.rs` stores 3 million calls on one replica, on tmpfs. Bytes are for each call. The times are single runs of a
release build beside a load of about 80, so only large differences count.

| Path | Bytes written | Bytes stored | Event loop, ns | Checkpoints and compaction, ns |
|---|---|---|---|---|
| Rows with history, before | 511 | 187 | | |
| Runs with history, without stamps | 366 | 153 | | |
| Rows with history and stamps | 266 | 96 | 430 | 3,600 |
| Runs with history and stamps | 221 | 75 | 30 | 4,000 |
| Rows without history | 233 | 72 | 205 | 1,600 |
| Runs without history | 213 | 70 | 23 | 2,500 |

Building a run took another 1,800 ns, on the leader alone. So runs take the work off the loop, and stamps remove most of history's bytes.
**History still costs much CPU in compaction**, which decodes each shared file twice. The gains of the log family, the priority and the pacing were not measured.

## What failed

- The retry of a failed checkpoint kept the "absent below" marks of its oldest layer. With several layers those no longer hold. The model test found it.
- The log family has the index 16, and the index of its history family overflowed to that of the first. Each history row was written twice, which only the test of the sizes showed.
- A merge of log rows keeps their replacement marks, because an older release's rows can be in another family. The policy counted those as garbage, and so repeated
  the merge for ever after a Raft snapshot. The storage tests passed, and simulator seeds hung.

## Open points

- The CPU of history in `bench metadata` was not measured again, so its target of 5% is not shown. In a profile at a third of the size, before stamps, compaction had 1.2%
  of the samples during the measurement, appends 1.4%, and all blocking threads 9%. Much of the earlier 9.9% is probably the setup's checkpoints and compaction.
- The loop still appends each history row, and those count as dirty bytes. The checkpoint thread could derive them from the row's own write.
- Compaction does not benefit from runs yet: small installed files are merged as often as checkpoints, and are decompressed first.
- `BatchRead` probes installed runs on the event loop.
