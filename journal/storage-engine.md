# Storage engine

This is the first design. [The apply path](apply-path.md) replaced its layer and RocksDB.

## Problem

Every replica applies every call: the goal is 150,000 calls/s on each of 15 replicas on 32 cores, at several row
operations per call. The Raft log already makes a call durable, so the engine needs no log of its own. It needs ordered
scans, snapshots, and a state after a crash that corresponds to a known applied index.

## Choice of library

These figures are **carried over from earlier research** (January 2027, a shared 32-vCPU VM, repeat runs up to 50%
apart). The load was one writer of random 40-byte keys and 120-byte values, with all data in the page cache.

| | RocksDB 11.8 | fjall 3.1 | redb 5.0 |
|---|---|---|---|
| Writes/s | 218-311k | 116-140k | 44k |
| Slowest batch of 1,000 | 21 ms | 780 ms | 1,400 ms |
| Point reads/s on one thread | 46-55k | 32-37k | 99k |
| Write amplification | 3.1 | 6 | 6.6 |
| First row of a range after 500k deletions | 330-830 ms | 620-760 ms | 0.02 ms |
| Clean build on 2 cores | 1,194 s | 38 s | 27 s |

We chose RocksDB. fjall cannot turn its journal off, and 130k of its 5M snapshots showed part of a batch. redb writes too
slowly. We use only leveled compaction, because RocksDB's recent corruption fixes concern the other modes. The research
left three problems: no library was fast enough by itself, tombstones slow down scans, and the build is long.

## The write-back layer, and how to write a checkpoint

Writes go to a hash table with ordered key sets beside it, and reach RocksDB only in checkpoints. A hot row is then
written once per checkpoint, and a row that is inserted and deleted between two checkpoints is never written.

`experiments/storage-engine` compares three designs on creates (2 reads, 3 writes) and unlinks (3 reads, 3 writes) in
1,024 unevenly loaded directories, and checks every read:

- **direct**: no layer; one write batch per call, with RocksDB's log off and a memtable Bloom filter;
- **batch**: the layer; a checkpoint is a sorted write batch and a flush;
- **ingest**: the layer; a checkpoint is one SST file that RocksDB ingests.

A checkpoint starts after 1 s or 64 MiB. Cells are the range of three runs, with the designs running side by side. **The
machine was shared and noisy** (load average up to 27 on 32 vCPUs), so only large differences mean anything. All data
was in the page cache.

| Load | Design | Calls/s | CPU per call, us | On the event loop, us | Median checkpoint, ms |
|---|---|---|---|---|---|
| 600k files, unlinked 1,000 creates later | direct | 52-68k | 15.4-21.1 | 13.7-19.3 | |
| | batch | 201-483k | 2.1-2.4 | 2.1-2.4 | 14-32 |
| | ingest | 179-746k | 1.4-3.0 | 1.4-2.9 | 10-37 |
| 700k files, unlinked 400k creates later | direct | 38-48k | 24.0-26.4 | 20.6-23.4 | |
| | batch | 67-74k | 18.0-19.2 | 12.6-13.7 | 189-234 |
| | ingest | 78-97k | 14.1-16.7 | 10.3-12.1 | 142-201 |
| 700k files, never unlinked | direct | 53-69k | 16.8-21.4 | 14.5-18.8 | |
| | batch | 125-168k | 10.3-12.8 | 6.0-8.0 | 325-350 |
| | ingest | 134-160k | 9.6-11.1 | 6.2-7.5 | 211-238 |

The 746k figure is optimistic: that run lasted under 2 s, and for the first second the engine had no table to search.
With 1.5M files, ingest gave 315-360k calls/s in four runs, and batch gave 409k in one.

The layer cuts CPU time about 7-fold for short-lived files and by a third to a half otherwise. It worsens the slowest
calls: the longest batch of 64 files typically took 10-25 ms, against 4-9 ms for direct (both reached 53 ms under
noise). We suspect the growth of the hash tables, and have not confirmed it.

**We chose ingestion.** Its large checkpoints finish 15-35% sooner, and there is no memtable to hold a second copy. It
also fails more simply: a full disk usually fails the private SST file, before the database is involved. Reading
RocksDB's interface showed two things that the engine must do itself; neither was measured separately:

- `SstFileWriter` evicts its output from the page cache, so the checkpoint thread reads the file once.
- Write stalls belong to the memtable path, so a checkpoint waits up to 10 s while level 0 has 20 files.

## Tuning attempts

Each row is one change against the baseline, over three longer runs (1.5M and 900k files). Cells are CPU time per call
on the event loop, in us.

| Change | Short-lived files | Long-lived files | Result |
|---|---|---|---|
| Baseline | 2.9-3.1 | 14.6-17.6 | |
| Compare the first 16 key bytes as one integer | 2.7-3.1 | 15.0-16.4 | Dropped |
| That, and the HyperClock block cache | 2.9-3.2 | 15.0-16.2 | Dropped |
| That comparison, and unpartitioned filters and indexes | 2.4-2.5 | 9.3-13.1 | Dropped, see below |

The integer comparison was a wrong guess. `memcmp` was 18% of the profile, but avoiding it changed nothing, so that time
is probably cache misses. Unpartitioned filters do gain about 20%. However, once filters outgrow the block cache, each
miss would load a whole file's filter on the event loop, and we preferred the design that degrades gradually.

For long-lived files, RocksDB's point lookup is the largest part of the profile: filter probes, cache lookups and index
searches in each sorted run. Only the node that evaluates a call needs most of these reads. Untried: a filter of all
keys in memory, prefetching on another thread, and building the ordered key sets only when a scan needs them.

## Scans over deleted rows

Consuming a queue or emptying a directory rescans everything deleted so far, which is quadratic. Each table therefore
remembers up to 1,024 ranges in which a scan found no visible row below the active layer, and later scans seek past
them. The ranges survive checkpoints, so they also cover RocksDB's tombstones. A test deletes 5,000 rows one at a time
with a scan before each, and bounds the engine's row reads by 32 per row; the quadratic method needs 2,500. The *first*
scan over many tombstones is still slow.

## Mass deletion

`bench deletes` with 200,000 files on five sites showed three problems.

**Listing an emptied directory** overloaded the leaders at 200 listings/s (p50 5.5 s). Its snapshot copied every deleted
key of the active layer and did not use the remembered ranges, which in any case covered RocksDB's tombstones only at
the start of a scan. Now a snapshot first scans its range through the table, and if that holds fewer than 256 rows, it
consists of those rows alone. The limit grows with the range's deleted keys, up to 4,096. RocksDB's counter of skipped
tombstones identifies ranges in the middle of a scan. We did not use the entry counts of the directory header, because
they do not tell where the remaining entries are.

**Disk use did not return.** On one node, 42 of 50 MiB were log segments: checkpoints started only by size, and trimmed
segments were kept for reuse. The other 8 MiB were deleted rows in RocksDB. Now an idle node writes a checkpoint and
removes its spare segments, so the next burst has to allocate them again. RocksDB is compacted in full when a quarter of
its entries are new tombstones. We did not measure what that costs under a steady load.

Each row is one run at 200 calls/s, on a shared machine whose load average was 9 to 82. Listing times are in ms.

| Version | Sites | Files | Emptied listing while blocked, p50 / p99 | After cleanup | Disk at start, peak, end, MiB |
|---|---|---|---|---|---|
| Before | 3 | 200,000 | 448 / 855 | 16 / 57 | 4, 802, 572 |
| After | 3 | 200,000 | 7.3 / 44 | 4.5 / 7.0 | 4, 666, 76 |
| After | 3 | 1,000,000 | 5.2 / 9.9 | 5.1 / 8.3 | 4, 2,030, 55 |
| Before | 5 | 200,000 | 5,500 / | 150 / | 7, 1,634, 1,115 |
| After | 5 | 200,000 | 6.2 / 51 | 6.5 / 52 | 7, 1,344, 774 |
| After | 5 | 200,000 | 5.7 / 13 | 16 / 119 | 7, 1,126, 68 |

The figure of 774 MiB was taken 12 s after the last call, before the nodes counted as idle. In the last run, creates
after the cleanup were slow as well (p50 7 to 15 ms); we did not find out why. An emptied directory stays split, so its
listing reads 12 partitions in turn: 5 ms, against 1.5 ms for an unsplit directory of 100 files.

**The last tenth of the deletes** took 31 s, and the connected sites needed 33 s more. This did not recur: on five sites,
the last tenth took about 1 s and replication 1.4 to 1.5 s. No listing runs in that phase, so the changes above do not
explain it. Two things probably contributed. The benchmark's tenths follow one thread, and only the last waits for all
others. And on an overloaded machine, each merge step took 150 to 600 ms even for the smallest cut, so the cut size
stayed at its minimum in spite of a backlog.

## Build time

`scripts/cache-rocksdb` compiles the static library once (3.5 minutes with 12 jobs), and checkouts link it. The crate's
default build contained no CRC32C instruction, so the script adds `-msse4.2 -mpclmul`. We did not measure the gain and
expect little, because table blocks use XXH3 by default.

## Checks

- A model test compares both engines with a `BTreeMap` under random writes, clears, scans, snapshots, restarts, and
  checkpoints that fail before or after taking effect. It caught each of five bugs planted in the layer, the cache and
  the remembered ranges.
- In 20 rounds of `SIGKILL` during checkpoints, recovery found a whole checkpoint, never older than the acknowledged one.
  Power loss is untested.
- On a tmpfs with 0 to 156 KiB free, checkpoints failed with `StorageFull`, reads stayed right, and checkpoints resumed
  without a restart once there was space. This test is ignored by default because it needs its own file system.
- Opening an empty database costs 1.7 MiB of resident memory, 4 threads and 124 KiB of disk.
