# The times of a directory after a merge

**Problem.** The mtime was that of the newest operation. When an older create arrived, `git status` with the untracked cache
showed 1 of 2 new files. A conflict copy, a revival, a lost rename and a popped move change a listing too, and no operation names
that directory. The mtime must change in all these cases, be equal at all sites afterwards, and read back exactly after `utimens`.

The options below were rejected by reasoning, not built.

| Option | Why not |
|---|---|
| Only the ctime changes, at each site by itself | Python compares only the mtime. |
| The merging site publishes a new mtime | Sites would differ when `sync` returns, a site that only reads would write, and the operation could override a later `utimens`. |
| Add a microsecond per operation that the newest one has not seen | Misses a lost rename: at the winner's site, the loser's directory never changes. |
| Always add a hash of the listing | The mtime goes backwards between two local calls. |
| Add a hash of the difference between the listing and what the newest assignment saw | Chosen. |

The header sums a hash of each entry and operation. Sums commute, so partitions, members of a union and deltas need no order.
An assignment states the sum without the part of its own site, which local calls do not change. So parallel creates need no
exclusive lock, and without a race the mtime is exact.

- **The offset is 1 µs to 4 ms.** The first late change is always visible, also in a float of seconds. Two different offsets are
  equal with a probability of 1 in 4 million, or 1 in 17,000 as floats. A larger range would put mtimes noticeably in the future.
- **git compares whole seconds**, and trusts a directory whose mtime is older than its index, which a merged one usually is. So no
  offset helps it, and neither does the ctime if two merges fall in one second. It also compares the size, which therefore follows
  the sum: 4,096 values. In addition the ctime becomes the time of the merge, unless that has an operation of the last second.
- **Entries of 0.1.0 count as 0.** Sites upgrade with different entries, so counting from the upgrade would leave them with
  different sums for ever, and counting all needs a scan of every entry. New transactions number their operations from 96, which
  marks their placements. An operation on an old entry still changes the sum by its own hash.
- **In a split directory or a union**, a call sees only part of the sum, so its mtime can have an offset without a race.

**Wrong guess.** The header first took the time of the merge only if the same delta did not advance its ctime. That made deltas
depend on their order, and simulator seed 1878 found a snapshot that differed from the table. The merge now decides alone.

**Missed at first: two calls of one site.** The history checker saw a listing change under an equal mtime, once in four runs of three
minutes. Two mounts had each unlinked a name, and the call with the older timestamp committed 55 ms later, because it waited for a paused
mount's lease. Its site's part is not in the anchor. Adding it would have moved the mtime back by up to 4 ms between ordinary calls, so
each such operation adds one microsecond instead. `utimens` is exempt: it could miss an acknowledged call that is not yet applied.
