# Inbox frames, staged rows and long turns

## Problem

A catch-up is bound by bytes. On 0.3.0, a call of 72 bytes on the WAN caused about 4,100 bytes of disk writes at a site of three nodes. The
inbox caused 1,250 of them, because it was stored uncompressed. Another 391 were staged writes, which were logged and then stored again as rows.
The event loop also compressed and decoded every batch, and each poll decoded a whole cut in order to size it.

## The inbox

| Question | Choice | Rejected, and why |
|---|---|---|
| Which batches stay compressed | Those that need a permit of the intake, which have over 32 KiB | All: a row is decoded for its validation, for the attachment scanner and for the merge, and a small one is not worth a hop to a worker |
| How a poll sizes a cut | From *spans* of 8 KiB in a summary that is stored with the frame | Whole frames: they are eight times the smallest normal cut. Decoding the first and last frame: twice per origin, shard and poll |
| Cuts below the size of a span | The poll decodes one row, so a failing merge still shrinks to one transaction | |
| How the leader gets summaries | When it applies the row. A new leader loads 2 MiB of rows per poll | Rows of their own: a second series to trim |
| The attachment scanner | A worker decodes its frames | A flag for frames without attachments: the ledger of [recovery points](recovery-points.md) needs every operation |

Rows of formats 1 to 3 are plain rows, as small batches still are, so nothing is converted.

**What failed.** The first version failed `sustained_overload_admits_calls_near_the_merge_capacity`. With that test's small batch size, a batch held an
intake permit while it waited 20 ms to share a log write, and validation on a worker made it hold the permit longer. Cuts also ended at the last item of a span
and not just before the next one, so some counted as partial although nothing was left. Both were corrected together, so it is not known which was the cause.

## Staged rows

| Option | Result |
|---|---|
| Keep the log from the first unresolved part, and replay it | Not built. A checkpoint can be ahead of its replica's own log, and a replica that was filled by a snapshot has no log, so rows are needed anyway |
| *Transient* rows, which enter the table only for a checkpoint or a snapshot | Chosen. Formats and recovery do not change |

All shards of a node commit a merge at about the same time, so the first commit would start a checkpoint while the others still have their
parts. A checkpoint therefore waits until no part is staged, up to twice its limits.

## Measurements

Each figure is from one run on four cores of a machine with a load average of 40 to 95, on tmpfs. So only counts are comparable, and not times.
Two sites of three nodes ran `feed --backlog 400000 --rate 500 --directories 10000 --shared-entries 10000`. The figures are sums over the merging
site for the whole run, with its setup.

| | Before | After |
|---|---|---|
| Staged bytes that entered a table | All | 13 of 243 MB |
| Bytes written to files and sockets | 2,077 MB | 1,413 MB |
| Log bytes | 639 MB | 485 MB |
| CPU | 43.3 s | 34.8 s |

Only the first row shows one change by itself. The others also include lock sets, runs and large cuts. In a prototype on 0.3.0, frames alone saved about 10% of
the disk bytes, and the absence of staged rows about 20%.

## Long turns

`bench costs` now counts the turns of over 1 ms. On that machine most were preemptions: under `metadata --rate 3000`, 367 of 5,621 had three or more
`perf` samples at 2 kHz. The samples within those show these sources. **None of them is removed yet.**

| Source | Longest, in CPU time | Remedy to try |
|---|---|---|
| Applying entries: `append_write`, `record_history` and copies. It led the samples under `metadata` | 8 ms | Lower `APPLY_BYTES_PER_TURN` from 1 MiB, and count the staged writes that a small `Resolve` entry applies |
| Hash table updates beside those writes, in a backlog | 14 ms | Find the table with call graphs. The samples had only leaf functions |
| Indexing and copying a layer after the merge had ended, probably for the snapshots of `fsck` | 20 ms | Give snapshots a sealed layer, as readers have |

## Open points

- Measure each change by itself, and the histogram at 5,000 calls a second, on an idle machine.
- Payload files outside the Raft log are not built. Runs travel as staged parts, which costs one more write of their compressed bytes on each replica.
  Build payload files once a profile shows that those writes limit a catch-up or delay local calls.
- A lookup of one item, for a discarded or overwritten version, decompresses its whole frame on the event loop. A backlog with many such
  versions may need a cache of the last frame.
- The ledger still visits each operation three times on the event loop, once for each size class.
- Compression and decoding share the pool of blocking threads with log writes, at normal priority.
- `--shared-paths` has only been verified on small clusters. Its figures are yet to be measured.
