# Catch-up is slower than in 0.3.0

The work on recovery points, history rows and private directories was only measured with `metadata`, where it cost 10% of CPU. The first
`catch-up` at full load afterwards did not end within its timeout. The first guess was the new sorted runs. That was wrong: the commit before all
speed work is slower still.

These runs are on an idle machine of 32 cores, with five sites of three nodes on tmpfs:

    pandofs bench catch-up --cluster DIR --backlog 1500000 --rate 3000 --shared-entries 30000

| Commit | Convergence, s | Local p99, ms | CPU for each operation, µs |
|---|---|---|---|
| 0.3.0 | 8.9, 6.4, 7.4 | 321, 211, 254 | 121, 85, 101 |
| `e2520b93`, before the speed work | One run, unfinished 90 s after the heal | | |
| `17d677e6`, with [large cuts](large-cuts.md), [runs](sorted-runs.md), [frames](inbox-frames.md) and [the topology's worker](topology-worker.md) | 32.8, 29.1, 37.4 | 509, 367, 512 | 352, 314, 378 |

The runs of 0.3.0 alternated with another commit, on another machine of the same type. Setting up and queueing the backlog take about as long as before.
The replay of one origin's backlog into one site, with which the speed work was tuned, takes 16 µs for each call and does not show the problem.

## The cause

A profile of 8 s after the heal is flat. The event loops have 31% of the machine, the blocking workers 28%, and compaction 10%. The largest functions of
the workers are point reads of tables, and the search for racing moves of the rule for [private directories](private-directories.md). Two builds
that break that rule isolate it, with one run each:

| Build | Convergence, s | Local p99, ms | CPU for each operation, µs |
|---|---|---|---|
| `find_relocations` returns at once | 7.3 | 351 | 119 |
| The search walks and locks as usual, but `DepartureGraph::list_relocations` returns nothing | 8.8 | 122 | 132 |

So the cost is that function and the work for its results, not the walk and not the history rows. By reading, in a partition each move races every move of
another site above it. Each resulting relocation has the ownership of all its ancestors locked and read from their shards, in two further steps, and again in
each later merge that finds it. A relocation restricts nothing unless one of those ancestors is private.

Even without the rule, this catch-up is no faster than that of 0.3.0. The gains of the replay do not reach five sites on one machine at this size.

## Next

1. Let the topology shard know which directories are barriers, and drop a departure before the comparison if none is above its former parent.
   The proof must cover a narrowing that races the merge, and a barrier that the same merge creates.
2. Measure every change of the merge with five origins and a partition, not only with the replay. Run 10 million operations, and `--shared-paths`. That is in [the catch-up of five sites](five-site-catch-up.md).

## The cost of filesets

`metadata --rate 8000 --duration 12 --directories 10000 --shared-entries 20000` took 399, 486 and 491 µs of CPU for each operation before the usage counters,
and 511, 500 and 491 with them. The medians differ by 3.0%, which is the limit. The host was busy in the first run, and no quota was set.
