# Catch-up became slower than in 0.3.0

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

Even without the rule, this catch-up is no faster than that of 0.3.0. The gains of the replay do not reach five sites on one machine at this size. [The catch-up of five sites](five-site-catch-up.md) continues from there.

## The fix

The benchmark's `chmod` calls are on files, so its tree has no barrier at all. A firm's tree has one above almost everything.

| Option | Result |
|---|---|
| A flag for each directory that may be a barrier | Not built. Under a umask of 027 every directory has it, and `tar` and `cp -a` give each mode 700 for a moment |
| A copy of each ownership register on the topology shard | Not built. It needs a migration, and a second merge of every `chmod` |
| Each move states whether it has entered a barrier at its own site | Not built. Two harmless moves of different sites can combine to one that enters |
| A cache of who can search each directory, and a state in the row of each departure | Chosen. It only filters, so the rule for races is unchanged |

`mkdir` writes the cached value, a change deletes it, and a merge that lacks it asks the directory's shard once. Until then the directory counts as a barrier
that no other implies, which cancels if it is above both parents. So an upgraded store needs no migration. `fsck` compares each row with its header.

A departure is *exposing* if its former parent can exclude a user whom its parent admits. Only those are compared. The hard part is a stored departure that
was harmless and becomes exposing, because its former parent gains a barrier. So a merge walks down from each directory that has gained one since the previous
search, also by a local call, and marks the exposing departures in their rows. A first idea was to walk down only from the gains of the cut itself. That leaks if this site
has given the directory the same barrier after the departure, which `departure_that_a_later_call_makes_exposing_is_remembered` shows.

The comparison itself walked the graph once for each change. It now shares one walk between the changes of a site, newest first, and starts again only when
an older change races a departure that a newer one had observed. The result is the same, which a test checks on random graphs.

`measure_topology_shard 50000 CALLS TRAFFIC` merges four origins that were cut off from each other. These are single runs on a busy machine, with
[parallel steps](topology-worker.md#parallel-steps). The figures are µs of all workers of the leader for each operation, checkpoints included.

| Traffic | 60,000 calls | 240,000 calls | Departures compared in all merges, of 30,000 and 120,000 |
|---|--:|--:|---|
| No barrier | 12.5 | 12.4 | None |
| All below one directory of mode 770 | 12.3 | 12.3 | None |
| All of mode 750 | 12.9 | 11.9 | None |
| One in a hundred of mode 700, and random moves across them | 24.0 | 21.5 | 53,680 and 248,733 |

In the last row, each merge compares nearly all stored departures again, because races pass on through random moves until they connect the whole tree. The
cost is then linear for each merge, and so grows with the square of the number of merges. These runs had about five large ones.

**That workload has no crossing moves, and hid a defect.** The report of an undone move is stored like a narrowing, so the next merge walked down from it, and
through the whole tree. On 200 machines the search took 46% to 81% of a catch-up's time, although it compared nothing. The counter of that phase showed it. A report now counts as checked, and a
catch-up of five sites on one machine starts no such walk. A real narrowing above directories that are moved at random still costs one.

## Outcome

The regression of convergence is fixed, by `1b7d5997` (the cache and exposing departures) and `d1184d08` (no walk for a report). The command above ran three times
for each version, alternately on one idle machine. These figures also include the changes of [the catch-up of five sites](five-site-catch-up.md).

| Commit | Convergence, s | Local p99, ms | CPU for each operation, µs | The whole command, s |
|---|---|---|---|---|
| 0.3.0 | 7.7, 6.7, 6.6 | 282, 200, 165 | 106, 90, 86 | 49, 48, 46 |
| `6d7e4590` | 5.8, 4.6, 4.7 | 154, 76, 106 | 93, 70, 72 | 68, 65, 64 |

**The rest of the command takes about 20 s longer than in 0.3.0.** Its setup, queueing, final sync and `fsck` were not timed separately, so the cause is open.
One run with a backlog of 10 million was stopped after 270 s for the whole command, in an unknown phase. That timeout may simply have been too short.

## Moves that wait for the merge

The merge locks the ancestors of each merged move against local moves and narrowings. In a catch-up under load, 172 of the 187 local calls that waited for a merge
were such moves. They waited for up to a second, and made flow control shrink the cuts from 390,000 operations to 50,000.

| Option | Result |
|---|---|
| No locks on ancestors, and one lock that every gain of a barrier needs | Not built. `chmod -R` would wait for every merge |
| That, only while no barrier has changed lately | Not built. It would help the benchmark alone, because in a firm one always has |
| A move that gains no barrier takes no lock | Leaks: a `chmod 700` of its destination follows within the same merge |
| Such a move gives the merge the locks of its new ancestors | Chosen: `namespace/src/passing_moves.rs` |

A move still waits if the merge has logged its `Prepare` without one of those locks, since a new leader would not know of it. The test fails both without the handed
locks and without the comparison of barriers. In a small catch-up on busy cores, 3 to 5 moves a second passed, and 1 to 6 calls still waited; their locks were not examined.

The other direction remains: the merge waits for the local moves in flight that hold a lock on one of those ancestors. At 30,000 calls a second on 200 machines, the search took 27% of the time,
mostly in that wait, and beside step 1 of the data shards. That run had the defect above, so it locked more than it needed. [That wait is now removed](topology-waits.md).

## The cost of filesets

`metadata --rate 8000 --duration 12 --directories 10000 --shared-entries 20000` took 399, 486 and 491 µs of CPU for each operation before the usage counters,
and 511, 500 and 491 with them. The medians differ by 3.0%, which is the limit. The host was busy in the first run, and no quota was set.
