# Directory calls

## Problem

The topology leader coordinated every `mkdir`, `rmdir` and directory move. Their rate did not grow with the site, and
collapsed above its capacity. In a profile on 18 nodes, coordination took 77% of that leader's event loop, and the
planner only 12%, while no other node was a sixth as busy.

A move also held a shared lock on each ancestor of its destination, and so did a merge. With 900 moves in a merge and
20,000 directories ten deep, about half of the local moves must meet one of the merge's locks, and can meet the next
merge when they retry. That figure is calculated: lock waits were not profiled.

## Options

| Option | Verdict |
|---|---|
| The topology shard takes part last, and locks, evaluates and prepares in one message | Not built. An operation needs the directory's record, so the other shards could prepare only after the reply: a third round. |
| All shards prepare at once, with a guessed outcome | Not built. It works only for `mkdir`, and fails whenever a watermark passes the timestamp in flight: an estimated 5% to 10% of the calls at a round trip of 2 ms. |
| A new directory starts on its parent's shard | Not built. It saves a participant, but puts a whole build tree on one shard. |
| The entry's shard coordinates, and asks the topology leader for one record along with its other locks | Chosen. The unchanged planner runs on that *excerpt*. A call that changes further directories (pins, revived parents, a replaced directory) is redirected to the old path. |

Cycles went through two designs:

1. A move checks its ancestors without locking them, and waits only for a local move of one. A merge still held its
   ancestors to its end, and with 16,384 calls in flight on 10,000 directories the moves waited for each other.
2. Each pending move, local or merged, states its new parent on its lock. A move follows both the committed and the
   pending parents, and waits for none. A merge releases its ancestors once it is evaluated. This took less code in the store.

A separate lock on a directory's keep token lets calls inside a directory pass a move of that directory.

## Results

    pandofs dev up DIR --sites 1 --mounts 0 --nodes N
    pandofs bench metadata --cluster DIR --directories-only --shared-entries 0 --duration 5 --rate RATE

At a saturating rate on a quiet machine with 32 cores, in three alternating runs:

| Calls per second | Before | With excerpts and pending parents |
|---|---|---|
| 3 nodes | 17,800, 15,700, 15,100 | 20,400, 20,100, 20,600 |
| 18 nodes | 15,400, 15,100, 16,900 | 46,700, 45,600, 45,900 |

The price is CPU: a call has more remote participants and smaller batches. It rose from 138-165 to 186-190 µs on 3 nodes,
and from 242-251 to 330-341 µs on 18. A move and `rmdir` take four round trips instead of five, and `mkdir` still four.

The other figures are single runs on a busy machine, so only those of one row can be compared.

| Change | Measurement | Before | After |
|---|---|---|---|
| Excerpts, with design 1 | p99 / p99.9 of `metadata` at 8,000/s on five sites with 20,000 directories, ms | 141 / 253 | 111 / 173 |
| A merge releases its ancestors | The same | 109 / 168 | 88 / 129 |
| Excerpts, with design 2 | The same with directory calls only, at 3,000/s | 154 / 228 | 81 / 131 |
| Five event loops per node instead of one | Calls per second on 3 nodes, saturated | 15,800 | 36,700 |
| Each node remembers its parent's index | `measure_topology 2000000`: set a record / evaluate and set it, µs, two runs | 7.8-9.7 / 19-23 | 4.2 / 11 |
| | The same with 100,000 directories, three runs | 2.3-3.0 / 7.4-9.8 | 2.1-2.3 / 7.8-8.3 |

Not measured alone: uncontended requests of a transaction run without a task, and intents are in a hash map. A call in a
split directory now locks the home partition in its first round.

## Overload, and the `fsck` that failed

Locks expire after 1 s, and a prepared transaction is recovered after 400 ms. Once the queue at a shard is that long,
most work is wasted. The failure of `fsck` was reproduced with 8,192 calls in flight on 8 contended cores: the site
completed 252 calls/s, and two attempts at a snapshot timed out after 12 s each. Sealing waits for the pending
transactions, which is the likely wait. The message wrongly said that the node did not lead the shard, and now names the timeout.

A limit on all concurrent calls had been rejected, because calls to a dead shard would hold its permits. The limit is now
per remote shard, on the first request only, and a call queues for it without locks. With all changes, the same run
completed 3,600 calls/s, and 17 runs of `fsck` passed. With 16,384 calls in flight on 10,000 directories:

| | Before | After |
|---|---|---|
| Calls per second | 1,362 | 15,385 |
| Calls with an unknown outcome | 6,643 | 0 |
| Slowest `fsck`, s | 12 | 2 |

A call whose other shard has no leader used to outlast the client's attempt, which then reported an unknown outcome. It is
now refused after 300 ms, and the client retries.

## What gained nothing

Logging the outcomes of idle shards at common ticks of 10 ms, so that they delay fewer log writes of the next call. With
one call in flight: 455, 470 and 417 calls/s before, and 451, 350 and 493 after, on a busy disk. Dropped.

## What remains

The target of 200,000 calls/s allows the topology leader 5 µs per call. It takes about 21, in a flat profile: 16% walks
(before the parent's index), 8% copying, and the rest in three messages, two log entries, five rows and their locks.
Reaching it needs calls batched into one transaction, or more than one thread. The whole site would also need 67 cores.
