# Baseline

Later versions are measured against commit `d279dbb`, the first on which five sites passed all the end-to-end checks.
It has no garbage collection and no caching, and nothing in it was tuned.

## Benchmark

    pandofs dev up DIR --mounts 0
    pandofs bench metadata --cluster DIR --rate 5000 --duration 20 --json

Five sites of three nodes with the default WAN, real `fdatasync` and TLS, and the default tree of 1.6 million entries.
One otherwise idle virtual machine with 32 AMD EPYC cores and one virtual disk ran the nodes, the emulator and the
clients. Three runs on new clusters alternated with three of `75dc8b2`, which adds collection of metadata and chunks and
dynamic membership. Every run was verified, with no failed call.

| Commit | Operations/s per site | Local p50, ms | Local p99, ms | Visibility p99, s | Server CPU per operation, µs |
|---|---|---|---|---|---|
| `d279dbb` | 4,995 | 14.6 | 130 | 1.17 | 808 |
| | 4,991 | 18.3 | 141 | 1.34 | 829 |
| | 4,981 | 28.9 | 181 | 2.26 | 856 |
| `75dc8b2` | 4,969 | 26.0 | 263 | 2.60 | 932 |
| | 4,973 | 36.8 | 349 | 4.17 | 976 |
| | 4,957 | 32.5 | 307 | 3.37 | 947 |

So neither commit has a headline number yet: at a sixth of the target rate, local p99 is 13 to 35 times its limit of
10 ms, and an operation costs five times the target of 170 µs. The work between the two commits added 14% of CPU.

## End-to-end checks

These ran on busy or small machines, so their times are not measurements of speed.

| Check | Command | Result |
|---|---|---|
| Source tree | `scripts/test-scale DIR tree SOURCE` | 25,512 files identical at the other four sites. On 8 cores the untar took 311 s. |
| Large file | `scripts/test-scale DIR file 5` | Identical at the other four sites; the largest process peaked at 250 MiB. The 15 replicas need 75 GiB, so the cluster was on tmpfs. |
| Partitions under load | `scripts/test-scale DIR partitions 500` | No violation in 10 snapshots of each site; equal digests 7 s after the heal. |
| Large directories | `scripts/test-scale DIR directory 3`, and `8` | Each site lists 501,029 and 501,025 distinct names from 12 shards. |
| Scenarios, kills, lost quorum, restart | `cargo test -p pandofs` | Passed. |

## Where the time goes

From a profile of one site's nodes, with two sites at 3,000 operations/s on 8 cores (p50 3 ms, p99 17 ms, 750 µs):

| Share of CPU | Where |
|---|---|
| 21% | The threads that write the log, of which 12 points are `fdatasync` |
| 27% | Sockets and TLS. Packets are small, because each event loop turn sends its own. |
| 17% | Applying entries: about 19 µs per operation and replica, mostly in the write-back layer's hash table and two B-trees |
| 5% | Planning local calls |

The first two are fixed costs per batch, so they fall as load rises, but they leave each node's single event loop little
room: it was 76% busy at this rate. A wrong guess: allocator purging was suspected, because page zeroing and the
allocator's fast path rank high, but `MIMALLOC_PURGE_DELAY=-1` changed nothing (754 against 759 µs), and turning huge
pages off as well was worse (836 against 748 µs, one run each).

What to try first:

1. Fewer rows per call. Besides its records, a call writes a session, a marks, a volume, a counts and a log row, and
   each further shard adds an intent and a decision. Marks and volumes could be written once per checkpoint.
2. A minimum interval between log writes and between packets while a node is busy.
3. One ordered structure in the write-back layer, with values stored inline.
4. More than one event loop per node, each with its own shards.
5. A merge waits for local transactions that themselves wait 10 to 20 ms for a lock. Steps of about 20 ms are common
   under load; whether this is their cause is not established.
6. Through a mount, each path component is a round trip with a leadership check, and `tar` makes four durable calls per
   file.
