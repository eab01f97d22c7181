# The cost of the fixes in 0.5.0

Many bugs of the open-file layer were fixed after 0.4.0. This compares release builds of 273e06c7 (0.4.0) and 6264d7f5, a commit
before the release of 0.5.0. Each ran three times, alternately and without a warm-up, on an idle 32-core virtual machine (AMD EPYC).
The clusters were local and had one site.

## Results

Each cell has the median and the range of the three runs. Regressions come first.

| Measurement | 273e06c7 | 6264d7f5 | Ratio of medians |
|---|---|---|---|
| 2,000 single-row SQLite inserts in WAL mode, s | 7.66 (6.18 to 7.76) | 15.15 (13.16 to 26.68) | 1.98 |
| Shared log, 64 mounts, appends/s | 304 (286 to 306) | 267 (259 to 294) | 0.88 |
| Shared log, 64 mounts, maximum latency, ms | 285 (267 to 321) | 326 (285 to 466) | 1.14 |
| Shared log, 64 mounts, median latency, ms | 209.1 (207.4 to 219.6) | 229.3 (211.7 to 240.9) | 1.10 |
| Shared log, 4 mounts, appends/s | 333 (291 to 338) | 343 (334 to 371) | 1.03 |
| Shared log, 4 mounts, median latency, ms | 11.6 (11.5 to 13.4) | 11.5 (10.3 to 12.0) | 0.99 |
| Shared log, 4 mounts, maximum latency, ms | 33 (23 to 44) | 22 (21 to 24) | 0.67 |

The SQLite inserts take about twice as long. Only their ranges do not overlap. [The cause](#three-commits-for-an-insert) was found later.

In the third run of 6264d7f5, the virtual CPUs waited 22 s for the host, against less than 0.5 s in every other run. That run gave the
26.68 s, the 259 appends/s and the 240.9 ms. The other two took 13.16 s and 15.15 s for the inserts.

**`scripts/bench-tree` gave no figures.** The machine lacked `rsync`, so the script stopped at that step in all six runs, and it prints
its times only at the end. The cost for `tar`, `git`, `make` and its other steps is therefore not measured. The inserts ran after it,
on the same mount.

## The command

In a checkout of each commit, with Bash:

```bash
CARGO_TARGET_DIR=target CARGO_PROFILE_RELEASE_DEBUG=0 cargo build --locked --release --package pandofs

export PANDOFS=$PWD/target/release/pandofs
summary_file=$(mktemp)
(
  source scripts/lib/cluster.sh
  start_cluster release --sites 1 --mounts 1
  mount_path=$cluster/mounts/austin-0
  timeout 90 scripts/bench-tree "$mount_path" 3000 || echo "bench-tree failed: status $?"
  TIMEFORMAT='sqlite_wal_2000: %R'
  time { echo 'pragma journal_mode=wal; create table events(key);'; seq -f 'insert into events values (%.0f);' 2000; } |
    timeout 30 sqlite3 "$mount_path/wal.db"
  echo "row_count: $(sqlite3 "$mount_path/wal.db" 'select count(*) from events')"
) >>"$summary_file" 2>&1
timeout 45 scripts/bench-shared-log 64 5 >>"$summary_file" 2>&1 || echo "bench-shared-log failed: status $?" >>"$summary_file"
cat "$summary_file"
```

In every run, the table had 2,000 rows, and the shared logs had each line once and in order.

## Three commits for an insert

A log of the mount's calls gave 1,818 commits for 600 inserts, against 611 with 0.4.0. The requests of the kernel are the same, except for one more write-back.
SQLite stores to its mapped index under two exclusive locks: a read mark before the transaction, and the header after the `fsync`. Since
[an unlock commits its stores](bugs/locks/unlock-precedes-commit-of-stores.md), each is a commit, and the index has 32 KiB, so each first waits for a chunk write.
**The regression is the price of that fix, and it remains.** A commit in the background would bring the loss back.

So only the cost of each commit was lowered. One build had a switch for each change. These are seconds on the idle machine, as the median and the range of three runs.

| Build | 400 inserts, WAL | 100 inserts, rollback journal |
|---|---|---|
| All four changes | 2.42 (2.35 to 2.49) | 0.89 (0.86 to 0.94) |
| Without [zeros after short appends to a segment](writing-tools.md#chunk-writes) | 3.08 (2.85 to 3.17) | 0.92 (0.90 to 0.95) |
| With four calls on a control thread for an unlock, in place of one | 2.49 (2.39 to 2.86) | 0.92 (0.90 to 0.93) |
| With polling that ends at each request of another thread | 2.48 (2.47 to 3.05) | 0.95 (0.89 to 1.07) |
| Without caching the client's own small chunks, which saves a read in each transaction with a journal | 2.88 (2.29 to 3.37) | 1.04 (0.89 to 1.04) |
| Not kept: chunk writes send [polling hints](polling-nodes.md), and run on the loop's log thread | 2.61 (2.33 to 2.89) | 1.58 (0.98 to 1.61) |

Only the zeros gain more than the noise. The guess for the control calls had been 12%, from a trace on a busy machine.

What stands in the way is the chunk write before each commit. A manifest that holds small overwrites itself would save it for the index, but mounts of 0.4.0 could not read that.

## After those changes

The same kind of machine ran 273e06c7 and commit 398be95e with those four changes, alternately and three times each. It was faster than in the first runs, also for 0.4.0.

| Measurement | 273e06c7 | With the changes | Ratio of medians |
|---|---|---|---|
| Shared log, 64 mounts, appends/s | 322 (279 to 326) | 137 (133 to 140) | 0.43 |
| 2,000 SQLite inserts in WAL mode, s | 5.09 (4.81 to 5.12) | 11.77 (10.57 to 12.39) | 2.31 |
| Shared log, 4 mounts, appends/s | 361 (332 to 393) | 666 (610 to 711) | 1.84 |
| `dd` of 512 MiB with `fsync`, MB/s | 785 (756 to 830) | 793 (737 to 795) | 1.01 |

The log of 64 mounts had regressed because of the cycles of an event loop. [That is fixed](bugs/locks/cycles-delay-queued-calls.md), and was measured again only on a busy machine.

[The tools](../docs/mount-performance.md#tools) have overlapping ranges in both versions, except for SQLite in WAL mode, `find` (0.15 s against 0.13 s) and serial `gcc` (1.80 s against 1.62 s).
Their requests and calls for each file are those of 0.4.0, apart from one `getsid` for each open.

The cluster had `--sites 1 --mounts 3`. It ran `scripts/bench-tree MOUNT 1000` without its step `venv`, the inserts above, `scripts/bench-reads` on the three mounts,
and `dd bs=1M conv=fsync` from random bytes. `scripts/bench-shared-log 64 3` followed.
