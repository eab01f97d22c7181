# Merges on a second copy of the topology

## The problem

The event loop of the topology leader serves every local directory call, and also did most of a merge. On 40 nodes its steps took 81% of the
merge time. Since that measurement, the search for [departures](private-directories.md) had been added to the same loop.

A profile of `measure_topology_shard` (100,000 directories, 100,000 merged calls, half of them moves) gave 15.8 µs of that loop for each merged operation:

| Work | µs |
|---|--:|
| The search for departures, of which its locks take 1.0 | 5.6 |
| Applying rows to the topology, the index of tombstones and that of path changes, estimated from the sum over six replicas | 4 |
| Taking and releasing the other locks | 2.4 |
| Checking that records are independent | 1.0 |
| Copying records, the table, the inbox and the rest | 2.8 |

No function stands out; most of the time looks like cache misses. The roofline for the loop is one update of the copy that local calls read, and the
rows' way into the table. That is what a follower's loop now takes: 1.6 µs.

## Options

| Option | Result |
|---|---|
| Only make each part cheaper | Not built alone. The profile is flat, and the estimate was a quarter |
| One topology behind a mutex, which workers use in slices | Not built. A preempted worker would stall the loop, the more so at idle priority |
| Detach the one topology for each large merge, as was done for large unions | Not built. Path queries would wait during most of a catch-up. That mechanism is now deleted |
| A dedicated thread with a speculative copy, and repair after late locking | Not built: see the open points |
| A second committed copy that any worker can use, with the locks of the cut's own records taken first | Chosen |

## How it works

`namespace/src/topology_worker.rs` has the copy, the two indexes that only jobs read, and a queue of committed rows. A computation locks the copy and applies
the queue, so an aborted job has nothing to undo. It is no thread of its own: a small merge runs on the loop as before, without a hand-off, and the
simulator needs nothing new.

Three results are computed before their locks are known. The loop records the transactions that commit meanwhile, and each result has its own rule for them:

| Result | If a local call was in the way |
|---|---|
| The effects of dependent records | They are evaluated again under the locks. That ends when an evaluation asks for no new lock |
| The search for departures | It continues from the changed directories. The first design locked level by level, as the loop had, which would take a hand-off for each level |
| The records to purge and prune | Those records, and the parents that they refer to, are left for a later job |

## Measurements

Release builds before and after, two runs each, all four at the same time on four cores of a busy machine. The figures are µs for each directory operation.
The second build also has the lock sets and the changes to staged rows, whose share was not separated; the topology shard uses no sorted runs.

| | Loop before | Loop after | Workers before | Workers after |
|---|--:|--:|--:|--:|
| Merge, leader | 13.9, 16.4 | 4.9, 5.1 | 7.5, 8.6 | 13.8, 14.1 |
| Merge, follower | 5.4, 5.2 | 1.6, 1.6 | 0.3, 0.4 | 2.0, 2.0 |
| The following collection, leader | 7.2, 7.1 | 4.3, 4.2 | 2.9, 3.2 | 5.6, 5.6 |
| The following collection, follower | 3.2, 3.5 | 2.8, 3.0 | 3.0, 3.2 | 6.2, 6.8 |
| Local call, leader | 43.0, 47.1 | 44.1, 45.7 | 3.9, 3.8 | 9.2, 9.6 |
| Local call, follower | 12.7, 14.0 | 12.3, 11.7 | 3.5, 3.6 | 8.8, 10.0 |

The leader's longest turn during the merge fell from 88 and 114 ms to 35, and a follower's from 23 to 13.

**The loop does a third of its former work, but the merge's serial time fell little.** Loop and workers together take 19 µs instead of 23. The price is a second
topology, 125 bytes per directory, and 5 to 6 µs of worker time on each replica for each local directory call. Neither `feed` nor `catch-up` was run with this change,
so its effect on the merge rate of a large site is not known.

With the change, `steps_are_linear_in_the_depth` exceeded its limit, with 1,009 steps per directory. Each merge with dependent records walked from them to the
root, to find cycles with independent ones. It now skips that if no independent record has another parent, and the test counts 538.

## Parallel steps

On 200 machines, this shard took [11 µs for each directory operation](where-the-time-goes.md), on one thread. A profile of `measure_topology_shard` with four origins gave the parts of that:

| Work | µs | Now |
|---|--:|---|
| Decoding, which in a backlog overlaps the previous merge | 3.1 | Six ranges of inodes |
| Loading the previous cut into the copy | 2.7 | Step 0 waits only for the nodes, 1.2 µs. The indexes follow on another thread |
| Waiting for the event loop to load it too, to check the local moves in flight | 1.8 | Only the rows on their paths |
| Reading and changing records, and collecting their locks | 2.3 | Six ranges |
| Stating pending parents | 0.3, estimated | They are part of the lock set |
| Grouping and checking the records | 1.0 | Serial |
| Routing effects, and encoding messages and rows | 2.9 | Six ranges |
| The search for departures, in step 1 | 1.2 | Serial, beside step 1 of the data shards |

By that count the serial time of step 0 falls from 11 µs to 3.1, and the search adds 1.2. The changes were not timed one by one. With 120,000 calls, side by side on a busy machine, the
leader's event loop took 5.3 µs before and 2.9 after, and all its workers 22.7 and 11.5. Part of that is from larger cuts, and an earlier run of the old build gave 4.3 and 17.5.

On 200 machines, the phases of step 0 then took 3.7 µs for each directory operation, in cuts of 19,000 at the site that had been cut off: 1.3 to load and apply, 1.1 to evaluate, 0.6 to route,
and 0.7 to purge. That is one run.

The ranges are ordinary computations of the job, so the simulator runs them too. Threads inside one computation would have saved two hand-offs, but need another pool.

## Unions

`catch-up --shared-paths` was slow for another reason than expected. The site's counters showed merges for 5% to 40% of the time, and maintenance jobs of up to 4 s for the
rest. Those rebuilt the index of clashes of 512 unions on each shard, with five scans for each member. That is now a task of each leader, in transactions of 2 ms that wait for no lock,
and it skips empty members. With 300,000 operations on four busy cores, convergence took 31 s before, and 20 and 44 s after, the latter under a profiler: only the counters tell the difference.

What remains is the evaluation of dependent records, 17 µs each and serial. Its profile is flat. One further dependent record used to repeat it up to four times, and now at most once if half are dependent.

## Open points

- A site whose directories are mostly in unions merges about 60,000 of them a second. Independent unions could be evaluated side by side only on separate copies.
- The locks of a cut are still held from step 0.
- The commit of a cut is one turn of 0.7 µs for each operation, 40 ms for the largest. Half of that is page faults. The shard cannot use sorted runs until both copies read their rows from one.
- `large_union_commit_costs_elections` was not run again, and its cause remains: each replica decodes all `Union` rows of a merge in one turn. Only the copy for jobs does that on a worker.
- `many_clashes_in_name_group_stall_calls` is not fixed. A scan of the names with a longer common prefix would need no new format, but the keys of a group are ordered by
  a checksum of the whole name. So it takes an index of the conflicts by their literal name, and a migration that builds it.
- The loop and the workers share the mutex of the queue. A worker of low priority holds it only to take the rows, but the loop waits if it is preempted just then.
