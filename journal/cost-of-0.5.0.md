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

The SQLite inserts take about twice as long. Only their ranges do not overlap. The cause was not investigated.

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
