# Storing and removing a backlog

## Problem

- While a cut-off site blocked the cleanup of 10 million deletes, listing an emptied directory took 1.31 times as long as
  afterwards, and twice at p99 ([garbage collection](garbage-collection.md)).
- That run used 51 GiB, and a catch-up backlog of 30 million did not fit on a disk of 75 GB.
- Purging took turns with merges: under a backlog, as few as 8,192 files every 2 s.

Unless stated otherwise, figures are single runs on a 32-core machine that other work kept at a load of 50 to 500.

## Where the bytes are

One node's live rows at the peak of `bench catch-up --backlog 1000000 --shared-entries 10000 --directories 20000`. Its run
files had 295 MB, so about a quarter was dead. Ratios are for blocks of 2 KiB, or single rows where those are larger.

| Rows | MB | Bytes each | LZ4 | zstd 1 | zstd 1, 32 KiB |
|---|---|---|---|---|---|
| Inboxes | 82 | 12,256 | 0.56 | 0.47 | 0.47 |
| Files | 62 | 143 | 0.63 | 0.56 | 0.51 |
| Outbox | 25 | 125 | 0.64 | 0.55 | 0.47 |
| Entries | 23 | 49 | 0.73 | 0.64 | 0.56 |
| Tombstones | 23 | 180 | 0.63 | 0.57 | 0.51 |
| Headers | 6 | 94 | 0.45 | 0.34 | 0.29 |
| Directories | 5 | 78 | 0.64 | 0.53 | 0.47 |
| Compression, ns per byte | | | 1.8 to 3.1 | 5.7 to 11 | 3.6 to 6.1 |
| Decompression, ns per byte | | | 0.3 to 0.4 | 1.6 to 3.9 | 1.6 to 2.2 |

The workload's inline contents are random, and are stored in the record and in the log. The empty files of `bench deletes`
shrink to 0.45 with LZ4.

zstd would add 4 to 8 µs to a point read, and LZ4 adds 0.7. So blocks use LZ4. A value that is larger than a block is
compressed once with zstd, and later merges copy it as it is. Checkpoints and merges below 4 MiB compress nothing, because
most of their rows die within seconds. A backlog of 3 million then peaked at 172 bytes of runs per operation on a node, against
295 at 1 million before. That compares unequal sizes, and the setup is a larger share of the smaller run.

## Emptied directories

The engine rewrote a table when half of it was garbage. While cleanup is blocked, the tombstone and the two log items of a
deleted file are live, and are several times as large as its entry, so that point is not reached. The first listing of each
directory then passed its dead entries and their deletion markers on all 12 shards. The remembered empty ranges help only from
the second listing on, and with 1,000 directories over a third of the sampled listings were first ones. With 100
directories few were, which explains why one million deletes showed nothing. The fan-out is the same before and after.

| Option | Verdict |
|---|---|
| Compact when a scan passes many dead rows | Rejected on paper: the first listing still pays. |
| Skip a partition whose header counts no entry | Rejected on paper: one remaining file defeats it. |
| Separate runs for entries, records and the store's rows | Chosen. The garbage rule then applies to entries alone. |

`bench deletes --count 1000000 --files-per-directory 5000 --sample-duration 1 --rate 300`, on three sites without WAN delay, at a
raised priority and a load of about 50. The second row also has the faster merges and the additional event loops.

| Commit | Emptied listing while blocked, p50 / p99, ms | After the cleanup | Ratio | Ratio for an untouched directory | Runs of a node, peak / blocked, MB |
|---|---|---|---|---|---|
| `e61cd03` | 3.14 / 12.5 | 1.41 / 5.2 | 2.2 / 2.4 | 1.5 / 1.6 | 441 / 325 |
| `6282842` | 1.54 / 3.6 | 1.60 / 3.4 | 0.96 / 1.08 | 0.99 / 0.86 | 317 / 317 |

The untouched directory shows that part of the first row is noise. At this size most runs are too small to be compressed. With
4 million files a node peaked at 204 bytes per file; the earlier run of 10 million had about 365.

## Purging and trimming

Each shard leader purges in single-shard transactions of 1,024 files, back to back. They never wait for a lock: a locked or
leased file stays in its `Expiry` row for the next pass. Rewriting it with a new timestamp, as the job did, would never become
due on an idle site, whose watermark does not move.

A trim used to read up to 1 MiB of each log on every replica, and write a deletion for each row: 2.0% of the event loops'
samples in `bench metadata --rate 6000`, and at most 4,096 rows of a log every 250 ms. It now discards a key range, and no longer
appears in the profile. The continuity check needs the last trimmed item, and tables cannot scan backwards, so the leader picks
an existing row near the stable position and trims exactly through that.

In the two runs above, the time from convergence to zero tombstones fell from 10.4 s to 3.0 s, grace period included.

## CPU: no net gain

Samples of three nodes during 8 s of `bench metadata --rate 6000 --shared-entries 30000` on five sites. Other changes landed
between the rows, so only the engine's columns compare.

| Version | Engine, on event loops | Compaction | Of all threads, creating files |
|---|---|---|---|
| Before | 1,663 (21%) | 230 | not among the top |
| All of the above, deferred deltas, merges at a third of garbage | 1,431 | 1,093 | 526 |
| Merges at half, reused files, a cache of the last block, no `memcmp` of a dangling slice | 1,386 | 459 | not among the top |

Two alternating runs each (`--duration 15 --shared-entries 10000 --directories 30000`) took 409 and 409 µs per operation before,
and 418 and 404 after. So the work has moved off the event loops, and compaction has used up the gain.

- **Merging at a third of garbage** rewrote the headers at almost every checkpoint. Reverted. Overwritten rows now count as garbage.
- **Three times as many files** were expensive: ext4 without a journal searches past recently deleted inodes. Replaced runs are
  now truncated and reused.
- **Comparing the empty tails of short keys** was a third of a merge's loop (237 of 716 samples were in `memcmp`).
- **Folding only the deltas of the row that is read** took indexing under point reads from about 7% of the loops to 5.5%, but
  point reads as a whole only from 964 to 910 samples: local calls read the popular headers anyway, and the map of deferred
  deltas costs 1.7%. It is kept because one read no longer pays for a whole merge. Its gain in catch-up was not measured.
- **Keeping the row cache across checkpoints** was not built. In this workload nearly every row that is read is then written,
  so it would be invalid all the same.

What remains on the loops is cache misses: appending writes (5%), searching the layer (about 5%) and `pread` of blocks (3%).

## Twelve million files

Two throughput runs in sequence say nothing on a shared machine: one such pair gave 4,799 operations/s for the small tree and
30,569 for the large one. `scripts/test-scale DIRECTORY files 12000000` now saturates two clusters at once, and compares the same
seconds. With 90,000 files in the "large" tree the ratio was 0.91, so the method is good to about a tenth.

One run at `6282842` gave 24,161 operations/s at 126 µs for the small tree, and 21,652 at 137 µs for the large one: 0.90. A file
took 127 bytes on disk per replica, against 200 before compression, and 10 in memory. A restart took 1 s. `stat` took 1.3 ms at
p50 and 7.7 ms at p99 with a cold page cache, and 0.6 and 4.2 ms with a warm one.
