# The move rule, and its incremental form

## Problem

Two sites can each make a valid directory move, and the two together form a cycle. Every site must break the cycle in
the same way, in any delivery order. The cost of a late move must not grow with the length of a partition, because one
thread per site applies all directory moves and a backlog can hold millions.

## Options

Both rules were built, and run on the same traffic: five sites, the `metadata` benchmark's moves, and 15 million
directories. [The experiment](../experiments/move-rule/README.md) has the method and every run; these are medians.

| Rule | CPU per move, steady | Bytes per directory | Catch-up after 50 s, and 200 s | Longest batch after 50 s, and 200 s |
|---|--:|--:|--:|--:|
| Undo-do-redo (Kleppmann et al.), in batches of 5,000 | 1.8 µs | 82 | 2.7 s, 40 s | 83 ms, 349 ms |
| Undo-do-redo, the backlog in one pass | 1.6 µs | 82 | not run, 2.6 s | not run, 2.6 s |
| Cycle popping, with backdated pins and 4 unstable placements per site | 13 µs | 170 | 7.4 s, 30 s | 100 ms, 105 ms |

**Cycle popping stays, although undo-do-redo is seven times cheaper in the steady state.** At the peak of 10,500 moves a
second, that difference is about an eighth of a core per replica of the topology shard. Against it:

- In batches, undo-do-redo's catch-up is quadratic: four times the partition cost 15 times the CPU, and each batch blocked
  local moves four times as long. Popping is linear, with a constant batch. They cross between 50 and 200 s.
- In one pass it is by far the fastest, but nothing else can move a directory meanwhile: 2.6 s here, and by extrapolation
  9 minutes after a partition of 12 hours, with a log of 450 million moves. A pass on a copy of the tree would avoid the
  pause. That was not built; it would also have to publish the whole backlog as one transaction.

Wrong guesses:

- An earlier prototype, without names, tokens or encoding, had popping at 2.8 µs. The production form costs four to five
  times that; how much of it is cache misses in the larger tree, and how much the encoding, was not separated.
- That prototype's worst case had popping undo more moves (55% against 20%). Here it undid fewer in all five workloads, and
  3,855 against 9,077 in the densest. That case was not reproduced, so it may still hold for still denser nesting.

The prototype also tried popping with unbounded stacks, whose longest batch reached 1.8 s with opposed moves.

## Implementation

- `Topology` is a pure function of its records. A rollback therefore sets the previous records again and needs no undo
  log, and rows load in any order.
- Each pop records its cycle. A changed stack undoes the pops in which its directory took part, and the pops that depend
  on those. The finer rule that keeps pops newer than the inserted placement was not built.
- Visibility is a count of visible children per directory. Changed directories leave their parents' counts before
  popping and enter them afterwards, so a count never propagates around a cycle.
- A node is 32 bytes and an encoded record. Walks read only the node.

## Measurements

`cargo run --release -p pandofs-crdt --example measure_topology N`: a random tree with 12-byte names, then 200,000 moves
per workload. *Uniform* moves any directory. *Hot* moves 100 directories, 90% of the time into each other, without
rejecting cycles; 13% of its moves involve one. Times are wall-clock means on a 32-core machine with a load average
near 50, so they include scheduling delay. The rows for 1 million are ranges over three runs; 15 million ran once.

| Directories | Resident bytes each | Workload | Mean depth | Read, apply, prune | Set (follower) | Evaluate and set (leader) |
|--:|--:|---|--:|--:|--:|--:|
| 1 million | 153 | uniform | 13 | 2.0–2.1 µs | 5.9–6.6 µs | 14–16 µs |
| | | hot | 21 | 19–32 µs | 4.5–7.6 µs | 19–34 µs |
| 15 million | 155 | uniform | 16 | 2.3 µs | 12 µs | 25 µs |
| | | hot | 23 | 22 µs | 5.7 µs | 22 µs |

- **Memory misses the target of 100 bytes.** At both sizes the hash tables have just doubled and are about 45% full,
  which costs some 90 bytes per directory; the record's allocation is the rest. With 100,000 directories and one fuller
  table it was 118. The table above predates the next change.
- **Nodes in a dense array behind 32-bit indexes** saved 40 bytes per directory: 176 to 136 in the experiment with
  1.9 million directories. A move took 7.4, 8.2 and 8.6 µs, against 6.8, 7.2 and 9.7 before; the extra indirection may cost
  a tenth, which the busy machine could not resolve. With 15 million it is 125 bytes, and a single run took 18 µs a move
  against 10 to 15 before, so the cost may be larger there: repeat that on a quiet machine.
  Parent indexes, to save the hash per ancestor, are untried.
- **Moves cost more than in the prototype**, which had no names, tokens or encoding. A leader walks the ancestors three
  times (evaluate, roll back, set). At 20,000 moves/s from five sites, 16 to 27 µs is a third to a half of a core.
  Untried: skipping the walk for a directory without children.
- **Pruning dominates the hot workload's first column**, as far as the design suggests (it was not profiled): it resolves
  the stable prefix along all ancestors, and runs on every move while a stack exceeds 8 placements.
- **One hash table was a mistake.** Its growth blocked one insert for 127 ms at 1 million directories. With 256 tables the
  longest insert was 12 to 54 ms at 1 million and 32 ms at 15 million, so it no longer follows the size.

## Rules that changed

**A pin could remove a file's last version.** The first rule for pinning a conflict copy removed every version with the
copy's content. This history left a linked file with no version, and crashed the reference model of that rule:

1. p writes `same`, q writes `other` and r writes `same`, concurrently and in that timestamp order.
2. q merges r's write, and shows `same` with a copy `other`.
3. r unlinks the file, which releases its version. p merges everything, and shows `other` with a copy `same`.
4. p and q each remove their copy. p's pin removes both `same` versions, and q's removes `other`.

A pin now removes only versions older than the head, so a version is removed only by a site that holds a newer one. The
history was found by trying to prove that invariant; the quick set of random histories does not reach it.

The other refinements do not change any scenario:

| Refinement | Reason |
|---|---|
| `mkdir` pins no popped ancestors. | A new directory is on no cycle. Pinning would lock every ancestor. |
| `write` and `link` do not make the source's revived parent live. | They remove no entry from it. A write then reads one record and nothing else. |
| Only displaced entries are pinned, not every link of their inode. | Other links can be on other shards. |
| A materialized copy keeps its version's timestamp. | An open handle's base version stays valid. |
| Attributes that a copy inherits lose to any that are set on it. | Otherwise a pin could undo a concurrent `chmod 600`. |
| `utimens` sets the mtime of the version that it observed. | It then commutes with writes, and cannot revive a file. |
| Ties between records break by inode. | Shards assign timestamps independently. |

## Checks

`PANDOFS_SEEDS=0..30000 cargo test --release -p pandofs-crdt` passed once: 30,000 histories of 250 steps on 1 to 5
sites, and 30,000 dense topologies. After every step the incremental tree equals that of a naive resolver of the
operation set, and every local call has exactly its POSIX effect. Checked steps with an undone move: 46,713; a revived
directory: 156,069; a revived file: 299,074; a conflict copy: 422,054; a name clash: 465,096; a shortened name: 125,889.

Of seven faults injected into the rules, the quick tests detected six. The seventh pruned by the current resolution
instead of the stable prefix, and now has its own test.
