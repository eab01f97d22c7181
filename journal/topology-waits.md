# The waits of the topology shard

## Problem

On five sites of 40 machines at 30,000 calls a second, the topology shard waited for locks for 225 to 630 ms of each merge, and worked for 110 to 180.
The counters of its phases at one site tell which locks those were. They are from commit `5ddbb165`, over 60 s, and include the waits.

| Phase | ms of each second |
|---|--:|
| Step 0: the locks of the cut's records, and applying it | 22 |
| Step 0: the locks of parents and names | 19 |
| Step 0: evaluation; routing; purging | 26; 21; 2 |
| **Step 1: the search for departures** | **359** |
| Steps 2 and 3, with 62 requests for ownerships a second | 81 |
| All waits for locks | 391 |

The search locks the ancestors of each merged move, which is a large part of the tree. Some local move in flight nearly always held one of those locks. The merge
waited for the slowest, locked the new ancestors of those that had committed, and could then meet further ones.

**Wrong guess.** The plan was late locking of the cut's records, with a repair. All of step 0 takes 90 ms, so that could have saved only a small part of the wait.

## Options

| Option | Result |
|---|---|
| A gain of a barrier searches below its directory, and the merge locks no ancestor | Not built. A `chmod` of a large directory would wait for every merge, and the search would have to exclude moves into its subtree |
| Each move compares its barriers, and takes the lock only if it gains one | Not built. That is about 20 reads for each move on the leader's event loop, and a `chmod` in flight can outdate the result |
| The merge takes the lock away from a harmless move | Not built. Both could have logged it, and a new leader could not restore them |
| A move leaves a free lock free. A merge that takes it applies the test of [a later move](catch-up-regression.md#moves-that-wait-for-the-merge) | Chosen |

The state after that test is the one that the move would have reached by starting just then, so the rule for private directories is unchanged. One condition is new: the lock of
a new ancestor no longer excludes a move of that ancestor, so such a move must pass the test too. `merges.awaited_moves` counts the moves that fail it.

The first version kept its list of moves borrowed while it yielded. The simulator's 200 seeds passed, and the first load on real processes ended three topology leaders within seconds.

## Races of files

Each race of a file had the ownerships of all its ancestors locked and read on their shards, in two further steps. Only the races of directories were filtered by the
cached barriers. Now the search also drops a race of a file whose source has no barrier, and locks the ancestors of that. The first version dropped those between equal
barriers too, which [could expose a write](bugs/merges/chmod-of-target-precedes-commit.md).

## The first merge after a partition

It checked and rewrote the row of each local move of the partition. In a backlog of 30 million, it took 2.1 s in step 1 and 2.0 s in the later steps, where others of its size took 0.5 s in all.
A maintenance job now runs the search with an empty cut once 4,096 rows are unchecked. That is what the merge of an unrelated `mkdir` would do.

## The serial work of a catch-up

`feed --directories-only --backlog 300000 --directories 50000` ran once on seven cores, with `5ddbb165`. A directory operation took 4.2 µs to load the previous cut and apply, 1.9 to evaluate,
1.5 to route, and 3.1 to search. The profile is flat, and its largest entry is the three cache misses of a lookup of a node. By its samples, the search computes for about half of its time.

| Change | What leaves the critical path |
|---|---|
| `topology_preload.rs`: the copy for jobs loads a cut's records from the end of step 1. Its next update keeps them if it has their commit, and otherwise undoes them | The load, [1.2 µs](topology-worker.md#parallel-steps) |
| The check of undone moves reads that copy | The wait for the event loop's copy before the search |
| In a backlog, no merge looks for directories to purge while the last look has found none and the stable time is unchanged | The wait for the indexes in step 0 |

The indexes are not preloaded, because that of path changes keeps only the newest row of each key, and cannot be undone.

## What stands in the way

- **No gain above has been timed by itself.** One `feed --directories-only --directories 3000` of a debug build on a busy machine had no awaited move, beside 1,700 that passed a running merge.
  Its two writing sites still waited for other locks for about as long as they worked. Those locks were not identified.
- The limit of 1 µs needs an evaluation and a search in parallel parts. Both walk up the tree with one set of visited directories.
- The index of path changes has an entry in memory for each distinct move until it is stable, so it grows with the length of a partition. So does that of deleted directories.
- A move below a popped directory, or of a union, still locks all its ancestors, and step 0 waits for it. A record in a union is still evaluated in series.
