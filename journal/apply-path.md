# The apply path

## Problem

Each replica applies every operation of all five sites, and the whole server may spend 11 µs on each. Applying alone
cost 19 µs ([baseline](baseline.md)): every write updated a hash table and a B-tree, every delta read its row from
RocksDB, and decoding an entry allocated twice per row. Two of three replicas are followers, which did all this for rows
that nobody read. The aim was 1 µs on a follower's event loop, 2 to 3 µs on a leader's, and 2 µs in the background.

## Design

**Writes only append.** The write-back layer has one arena for each first key byte. The first read of such a section
sorts its new writes, keeps the last one of each key, folds deltas, and inserts the results into one two-level tree. If
nobody reads it, the checkpoint thread does that. There is no follower mode: a new leader just starts to read. Sections
exist because a follower does read a few rows, such as the stream log that it trims, and that must not index the rest.

Followers therefore no longer see the result of a delta. They used it to notice that a directory needs a split, so the
transaction now writes that request as an ordinary row.

**Write batches are flat.** A transaction encodes its writes once, and replicas iterate over those bytes.

**Sorted runs replace RocksDB.** We already bypassed its log and its memory table. What we still needed is about 1,200
lines: immutable files of 2 KiB blocks, a manifest, and a merge. Being specific to this product, it can:

- filter on the first 15 key bytes, so that a scan of an absent name group reads no block. So can RocksDB: see [below](#a-fair-comparison-with-rocksdb);
- record that a row was new, so that its deletion cancels it in any merge, and not only in the last level;
- keep the runs of each shard apart, so that clearing a shard deletes files, and a merge needs space for one shard;
- estimate garbage from the mean row size of each key tag, and rewrite a table when half of it is garbage.

It has no block cache and no compression. It also removes a C++ build of 40 CPU-minutes, and an idle node has no
compaction thread. The price is that we own the crash safety of another format. The RocksDB engine remains in
`experiments/storage-engine/rocksdb`.

## What each change gained

    cd experiments/storage-engine
    cargo run --release -- lsm|ingest leader|follower 2500000 DIRECTORY

The workload (`src/apply.rs`) has the row shapes of `bench metadata`, 5.8 writes per operation and 12 shards. Cells are
CPU time per operation in µs, over three rounds in which all six variants ran side by side. **The machine was busy**
(load 45 to 80 on 32 cores), and the work is bound by cache misses, so only the ratios carry over. The event loop's
figures include generating the workload. The first row is commit `7390ede`, with each delta as a read and a write.

| Version | Follower: event loop | Background | Leader: event loop | Background | Bytes written, leader |
|---|---|---|---|---|---|
| Hash table and B-trees, RocksDB | 6.6-7.9 | 4.8-5.1 | 30.7-32.1 | 5.2-5.4 | 205-217 |
| Lazy layer, RocksDB without a prefix extractor | 0.8-1.2 | 2.7-3.1 | 19.5-20.3 | 3.8-4.0 | 197 |
| Lazy layer, sorted runs | 0.7-1.1 | 1.3-1.7 | 6.0-7.7 | 1.5-1.6 | 230 |

A follower's whole checkpoint of 64 MiB, with indexing and writing, took 0.3 to 0.4 s. That bounds the indexing that a
takeover can need.

Smaller steps, one run each:

| Change | Result |
|---|---|
| Sort by the 16-byte key head only, and load the records of a leaf together so that their misses overlap | Background 2.36 to 1.67 µs on a follower, 2.23 to 1.76 on a leader. Kept. |
| `MIMALLOC_PURGE_DELAY=10000`, because zeroing pages was 12% of a follower's profile | Follower unchanged; leader 8.0 to 6.7 µs, which is within the spread above. Not adopted. |
| Flat batches, keys on the stack, no read of the decision and volume rows, trimming without copying values | Not measured by themselves. |

**The leader misses its aim by a factor of two or more.** A wrong guess: we estimated 0.3 µs for a search of the tree.
With twelve tables its levels are cold, and searches were about a quarter of the leader's profile. Reading blocks from
the page cache was most of the rest. Untried: mapping the files, which needs `unsafe` and turns read errors into
signals; keeping the previous layer as a cache; and issuing the searches of one batch together.

In a profile of two real sites at 8,900 operations/s each (load 100, before the last row of that table), applying
entries was 15% of the servers' CPU, point reads 14%, and checkpoints 5%.

## A fair comparison with RocksDB

The table above overstated the gain of the sorted runs. They filter on a key prefix, while RocksDB had only filters of whole keys,
which no scan can use, and a leader scans a name group for every operation. So the comparison was repeated with RocksDB 11.8.1 from
conda-forge. Each row adds one setting to the row above it. The first column is the `DESIGN` of the command above.

Cells are CPU time per operation in µs, over three rounds in which the designs ran one after another on three cores. The machine's
load was 27 to 117. Every read was checked, and all data was in the page cache. A follower's event loop took 0.6 to 0.8 µs with any design.

| Design | Setting | Leader: event loop | Background | Follower: background | Bytes written, leader | Disk, leader, MiB |
|---|---|---|---|---|---|---|
| `ingest` | As before | 16.8-21.9 | 3.9-4.7 | 2.3-2.8 | 184 | 41 |
| `prefix` | A prefix extractor of the same 15 bytes | 12.9-17.3 | 3.5-5.0 | 2.0-3.0 | 187 | 41 |
| `resident` | Unpartitioned filters and indexes in memory | 12.3-15.6 | 3.6-4.9 | 1.8-2.8 | 187 | 41 |
| `reuse` | One iterator for all scans between two checkpoints | 11.3-11.7 | 3.6-4.6 | 2.0-2.8 | 187 | 41 |
| `fast` | No compression, a hash index in each block, the HyperClock cache | 9.9-10.9 | 2.8-4.2 | 2.1-2.5 | 343 | 74 |
| `lsm` | The sorted runs | 6.2-6.9 | 1.3-1.6 | 0.9-1.2 | 240 | 57 |

The prefix extractor alone saves 15 to 23% of a leader's event loop. With all settings, RocksDB needs **1.4 to 1.8 times** the event loop
time of the sorted runs, not the 2.5 to 3.3 times of the first comparison, and 1.5 to 1.9 times their CPU in total. With compression it also writes
22% less and takes 28% less space.

The sorted runs stay: they are still cheaper, and the simulator can run them on its disks. But the case for owning a format was
weaker than this page claimed. Not tried: one column family for each shard, `SingleDelete` for rows that are known to be new, and a data set
that exceeds memory, where RocksDB's block cache and leveled compaction could change the order.

## Listing an emptied directory

It took 31 ms while cleanup was blocked, and 8.7 ms afterwards ([garbage collection](garbage-collection.md)). We blamed
the engine's tombstones, and that was only a part. An emptied directory stays split, so its listing also made one round
trip for each of 12 empty partitions. Three things changed, and were measured only together:

- Sealing the snapshot tells which partitions are empty, and the listing skips them.
- The remembered ranges of deleted rows were all dropped whenever there were 1,024, and each scan of a name group added
  one. Such scans now add none, and the ranges that save the least are evicted first.
- A scan skips a leaf of the layer that holds only deleted rows.

`bench deletes --sample-duration 2 --rate 200`, median in ms, one run each at a raised priority on a busy machine:

| Sites, files | Emptied, cleanup blocked | Emptied, after cleanup | Ratio | Unsplit directory of 100 files |
|---|---|---|---|---|
| 3, 60,000 | 1.72 | 1.48 | 1.16 | 1.16 |
| 5, 200,000 | 1.85 | 1.65 | 1.12 | 1.19 |

So deleted rows now cost under 20%. The listing is still about 1.5 times that of an unsplit directory, because a snapshot
of several shards takes two rounds. Only merging the partitions again would remove that.

## Twelve million files

`scripts/test-scale DIRECTORY files 12000000` runs one site of three nodes, each of which holds every file.

| | Run 1 | Run 2 |
|---|---|---|
| Small tree, saturated: operations/s, µs of CPU each | 5,117, 183 | 15,566, 149 |
| Large tree | 19,582, 140 | 24,382, 124 |
| Bytes of run files per file and node | 200 | 201 |
| Bytes of memory per file and node, after a restart | 9 | 9 |
| Resident set of a node after the load, MiB | 327 | 328 |
| From starting all nodes to the first write, s | at most 1 | under 1 |
| `stat` through a mount with a cold page cache, p50 / p99, ms | 1.0 / 9.0 | 1.9 / 9.1 |
| The same after another restart, warm | 0.9 / 9.4 | 1.2 / 8.2 |

Other work kept the load between 50 and 100, and it changed between the two throughput figures of a run. So they show no
slowdown, but do not establish the limit of 20%. The files are in three directories, which get a fifth of the file calls.
"Cold" evicts only the guest's page cache; the virtual disk's host may still have held the data.

## Checks

- The model test now includes deltas, range deletions, and keys with equal heads. It runs on both engines, with
  checkpoints that fail before or after taking effect. The in-memory engine also checks that a row marked new is absent.
- Changing any one byte of a run or the manifest is reported as corruption.
- The tests with `SIGKILL` during checkpoints and with a full disk pass unchanged. Power loss is untested.
