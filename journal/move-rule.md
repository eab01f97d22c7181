# The move rule, and its incremental form

## Problem

Two sites can each make a valid directory move, and the two together form a cycle. Every site must break the cycle in
the same way, in any delivery order. The cost of a late move must not grow with the length of a partition, because one
thread per site applies all directory moves and a backlog can hold millions.

## Options

The figures in this table are carried over from an earlier prototype (1 million directories, a backlog of 2 million
moves). They were not measured again.

| Rule | CPU per move, steady | Longest catch-up batch | Note |
|---|--:|--:|---|
| Undo-do-redo (Kleppmann et al.) | 0.5 µs | 199 ms | The batch grows linearly with the backlog. |
| Cycle popping, unbounded stacks | 2.6 µs | 13 ms | 1.8 s with opposed moves. |
| Cycle popping, backdated pins, 4 unstable placements per site | 2.8 µs | 7 ms | Chosen. |

The cost of the choice: when a few directories are nested in each other continuously, popping undoes more moves (55%
against 20% in the prototype's worst steady case). `Topology::list_undone_moves` reports the ones in force.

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
  table it was 118. Nodes in an array behind a table of 32-bit indexes would save memory and a hash per ancestor; untried.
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

`PANDOFS_SEED_COUNT=30000 cargo test --release -p pandofs-crdt` passed once: 30,000 histories of 250 steps on 1 to 5
sites, and 30,000 dense topologies. After every step the incremental tree equals that of a naive resolver of the
operation set, and every local call has exactly its POSIX effect. Checked steps with an undone move: 46,713; a revived
directory: 156,069; a revived file: 299,074; a conflict copy: 422,054; a name clash: 465,096; a shortened name: 125,889.

Of seven faults injected into the rules, the quick tests detected six. The seventh pruned by the current resolution
instead of the stable prefix, and now has its own test.
