# Large cuts: lock sets, sorted runs and the worker pool

## Problem

Five sites of three nodes on 32 cores needed 175 s to merge a backlog of 10 million calls, with a local p99 of 1 to 4 s. The target is 20 s
on tmpfs, with a p99 of 100 ms. Larger cuts were known to halve the CPU time, because more operations meet on one record and on one header.
But they doubled the local latency: the event loop took and released each lock, read each key, and appended each row and its history row, on all
three replicas.

## Roofline

A site merges 8 million of those calls, and has 6.4 of the cores. So 20 s allow 16 µs for each call, over its three replicas and including its local
load. A prototype without a network, a log or locks needs 4 to 8 µs.

## Design

| Part | Choice | Rejected |
|---|---|---|
| Locks | A worker builds a hash map and the encoded list. The lock table probes the published sets, and creates an entry only for a lock that someone requests. So queues, upgrades and pending values keep their code. | A sorted array with a filter needs a sort, and the control bytes of the map already are a filter. |
| Reads | `read_rows` gives many keys to workers, which read a snapshot. | Moving the rare paths too (tombstones, version rows, scanned name groups): they did not show in the profile. |
| Writes | A worker turns a step's writes into one run. It takes only the first write of each key, and no delta or mirrored row. The others follow as rows. | Keeping only the last write of a key: a file that is deleted together with a change of its owner writes its row and deletes it, and history needs both. |
| Shipping | Fragments of the run are staged parts in the Raft log, so failovers and restarts use the existing recovery. | Payload files beside the log: not built. They would save one write of the compressed run on each replica. |
| Size | Both budgets are four times as large while more than 4 s of an origin's operations wait, and the write budget counts logged bytes. | A fixed budget of 1 s would add that much lag under sustained overload, whose controller aims at a lag of 1 s. |
| Contention | Cuts return to their normal size if more than one local call in 200 waits for a job. This bounds the cost of longer locks, and is no substitute for late locking. | |
| Threads | Shards with 256 KiB of input compute in a pool with one thread for each core, at nice 10. Before, four shards with three workers each and their plans could fill the 16 blocking threads on which the log is written. | The idle priority leaves a running task 0.3% of a busy core while it holds locks, and an unprivileged thread cannot raise its priority again. |

The topology shard keeps rows and the normal priority. Its mirror needs nearly all of its rows, and all other shards wait for it.

## Measurements

These come from 4 cores of a busy machine, whose host took between 0 and 58% of the CPU time, so they are no figures for the documents. One stored backlog
of 1.5 million `feed` calls from one origin was replayed into a site of three nodes and 12 data shards on tmpfs. The sender shared the cores. CPU time and
written bytes are those of the receiving site, for each call.

| Build | Seconds | CPU, µs | Bytes |
|---|---|---|---|
| Before, one run | 24.7 | 40.3 | 3,790 |
| Lock sets, snapshots, runs, large cuts, and no staged rows; two runs under a profiler | 10.2, 9.7 | 20.3, 20.0 | 1,640, 1,790 |

The gains of those five changes were not separated. Neither row has compressed inbox rows.

For the pool, one client made 200 calls a second through a mount during the replay. The host was much busier, as the CPU times show.

| Build | Seconds | CPU, µs | Local p50 / p99, ms |
|---|---|---|---|
| Shared blocking threads | 18.5 | 30.5 | 47 / 421 |
| Pool at nice 10 | 16.8 | 28.9 | 6 / 102 |
| Pool at nice 10, a later run | 32.2 | 44.8 | 21 / 322 |
| Pool, compressed inbox rows and the direct ownership path, on a quiet host | 7.3 | 16.0 | 6 / 107 |

One `catch-up` of 200,000 calls on three sites, which all shared the 4 cores, converged in 6.1 s with the pool, and in 9.1 s before these changes. Queuing that
backlog took 16.9 s against 15.6 s. With `--shared-paths` it was verified too, and converged in 9.1 s with a local p99 of 624 ms. Each is a single run.

The profile of the 20 µs is flat. Copying memory takes 15% of it, and no caller has more than 0.5%.

| Work | Share |
|---|---|
| Applying operations to file records | 15% |
| Checkpoints, of which folding header deltas is 8% | 13% |
| Compaction | 13% |
| Topology on the event loops: loading rows 5%, departures 3%, evaluation 1% | 9% |
| Decoding and planning | 6% |
| Reads of the snapshot | 6% |
| Building runs | 5% |
| Entries | 5% |
| Applying the remaining rows | 3% |

Resolving ownership registers took 3%, and now has a direct path for a single assignment. That gain was not measured.

## Open points

[The catch-up of five sites](five-site-catch-up.md) has the later measurements, and has settled some of these.

- **The target is not verified.** On 32 idle cores, `catch-up --backlog 3000000` on five sites did not end within 130 s in three runs, set-up included. Version 0.3.0 needs
  85 to 90 s. The phase that is slower is not known. One untested guess: saturated sites write about `min_run_bytes` in each step, so they may install
  many small runs, each of which deepens the table and hastens a checkpoint.
- **Late locking is not built.** Where sites share objects, cuts stay at 250 ms, and a local call can wait that long. The threshold of one in 200 is a guess, which `--shared-paths` can test.
- **The pauses of a catch-up remain**, and are not replaced by a byte rate.
- Header deltas are folded by each replica. The leader could write the whole header of a directory that it has locked exclusively, and put it into the run.
- The run of step 0 is built and logged before step 1 starts. Overlapping them needs a flush before the `Prepare`, whose call has a timeout of 1 s.
- Step 1 has one worker for each shard, and the loop still visits each partition for unions and reports.
- Three paths visit every lock or row of a large job on the loop: `announce_change` if a mount watches a file, a new leader that inherits a prepared job, and a
  snapshot that is being opened during the commit.
