# Consensus and the shared log

## Problem

A node holds replicas of many shards and has one disk. A write may be acknowledged only when it is durable on two of
three replicas, and `fdatasync` takes 0.23 ms on written blocks and 0.59 ms on appended ones (one writer, median;
figures from earlier research). All groups must therefore share one sync, and small commands must share one entry. The
same code must run in the simulator, and must stay correct when a node returns with an empty or old disk.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Raft library | `raft` 0.7: a pure state machine, 3 KiB per idle replica (earlier research) | `openraft`: about 8 tasks and 70 KiB per replica, and it needs a simulated runtime (earlier research) |
| Driving it | `Raft` directly | `RawNode` applies an entry only when it is durable locally, so the leader's slowest sync delays every commit. It also holds heartbeat replies behind the follower's sync |
| Read barrier | Own rounds, identified by term and number | The crate's read index gives a stale read on a duplicated request (earlier research), and each heartbeat reply to it triggers an empty append while entries are in flight |
| Log | Own segments over the `Disk` trait | `raft-engine` lists and syncs directories on the real disk, so it cannot be simulated (earlier research) |
| Recycling | The segment number is in each frame, and the first live segment in each batch | Renaming files needs a directory sync, and a crash between two renames leaves a hole that looks like damage |
| Entries for a lagging follower | Read back from the log | In memory only: at 15 MB/s, 64 MiB is 4 s of log, so a snapshot that takes longer would be repeated forever. Throttling writes during a transfer converges, but stalls the shard |
| Snapshot installation | Into the live table, after the log is durably discarded | A staging table doubles the space and needs an atomic swap in the engine |
| Empty disk | Ask both peers for their term and last entry, and vote only after reaching both | Asking the leader alone: it may be deposed by an election that included the forgotten vote |
| New group | The same rule, with empty answers | Starting with two empty replicas: a wiped replica and one that never started would create a second history |
| Old disk | Peers remember the log position from each packet | Treating every restart as an empty disk: a restart would need both peers, so one dead node plus one restart would stop the shard |
| Handover | Refuse proposals, apply the accepted ones, step down | The crate's `transfer_leader` resumes after a timeout, so a refused proposal could be followed by an accepted one in the same term |

Election timeouts are fixed per replica at 7, 9 and 11 ticks of 100 ms. The crate's random timeout uses an unseeded
generator, and adjacent values would split votes, because the ticks of two nodes are not in phase.

## Measurements

Three nodes as threads of one process, with TLS on loopback, real files on one ext4 virtual disk, 9 groups, 300-byte
commands and a state machine that does nothing; closed loop, 3 s after 1 s of warm-up. The program was not kept. Other
builds ran on the 32-core machine throughout, so these figures are rough.

| Commands in flight | Commands/s | p50 | p99 | CPU per command, all 3 replicas |
|---|---|---|---|---|
| 1 | 1,813 | 0.52 ms | 1.1 ms | 776 µs |
| 144 | 80,160 | 1.2 ms | 8.1 ms | 19.6 µs |
| 1,152 | 548,992 | 1.5 ms | 8.2 ms | 3.9 µs |
| 9,216 | 726,016 | 10 ms | 36 ms | 5.9 µs |

That is one run at a load average of 27. Three runs at a load average of 59, with the heartbeat change below, gave 654
to 1,063, 30,048 to 47,136 and 130,432 to 180,224 commands/s for the first three rows. CPU per command falls with the
batch size, so the cost is mostly per turn and per sync.

- **Zero-filled extension (kept).** Recycling starts only after the first checkpoint, which at one command per sync
  is about 250,000 syncs away, so a lightly loaded node would always pay for appends. A new file now grows in steps
  of 256 KiB. With one command in flight, in three alternating pairs, the median fell from 889, 866 and 834 µs to 573,
  496 and 633 µs. The cost is that the first use of a file writes its bytes twice.
- **Deferring heartbeat replies to the next packet (reverted).** It should halve the packets of an idle node. Three
  idle nodes together used 1.7%, 1.6% and 2.1% of a core without it, and 1.8%, 1.8% and 1.0% with it. That is within
  the noise, and it delays recovery from a lost append by up to a tick.

## Testing

`PANDOFS_SEEDS=0..10000 cargo test -p pandofs-consensus replicas_apply` passes: 13 million commands and more than
28,000 snapshot installations, under power loss, kills, pauses, partitions, loss, duplication, reordering, slow disks
and wipes. Old disks are covered by a directed test only.

The first version passed every test on its first run, which said little about the tests. Of 16 planted bugs they
caught 11. These five survived, and each now fails a directed test:

- a vote sent before it is durable;
- a barrier confirmed by a follower in a later term (a heartbeat in the same packet had deposed the leader first);
- the table cleared for a snapshot before the log's removal is durable;
- the applied index not stored at the start of a snapshot;
- stale entries left in the log when a checkpoint is ahead of it.

The last three need a checkpoint that overtakes a log write, followed by a crash, which 60 seeds of uniformly
distributed disk delays did not expose.

## Not done

- Snapshot transfers read their pages on the event loop.
- Idle groups still exchange heartbeats; [log and network batching](log-and-network-batching.md) has their cost.
- A group has no limit on entries in flight below 64 appends. A lower one would trade latency for fewer packets; it
  was not tried.
