# Racing changes of owner, group and mode

**Problem.** The three were one last-writer-wins register. During a partition, `chmod 600` at one site and a later `chgrp` at
another ended as mode 644: the `chgrp` carried the mode that it had seen.

| Option | Result |
|---|---|
| One register per field | Keeps that `chmod`, but `chgrp staff` against `chmod g+w` grants a write access that nobody chose. |
| Intersect the mode when an operation arrives out of order | Depends on the order of arrival, and misses a newer operation that is concurrent. |
| An observed-remove set of assignments | Needs causal order, but the deltas of a directory's header are combined in any order before they meet the header. |
| One slot per site, in which a superseded assignment stays without its value | Chosen. It merges as a state, and is bounded by the number of sites. |

The value is the owner and group of the newest current assignment, and the intersection of all their modes.

- **Set-id bits are intersected.** The result has only bits of the newest assignment, so they never apply to an owner or group
  that was chosen without them. A directory can lose its set-group-id bit in a race; the race is listed.
- **The sticky bit is united**, because it takes a permission away.
- **Operations of 0.1.0 list nothing as observed**, and a site may have merged them by the old rule before its upgrade. They share
  one last-writer-wins slot, so a site that merges them later reaches the same state.
- **A pin of a conflict copy** takes the whole register at a lower rank. Two pins therefore combine like their sources, and both
  lose to a call on the copy.

**What the rule does not keep.** A newer `chmod` carries the owner and group that it saw, and so undoes an older concurrent
`chown` or `chgrp`. That race is listed. A `chmod` of a file does not reach a conflict copy that another site has
concurrently made independent, because an operation changes one record.

**Check.** 200 random histories on 2 to 5 sites agree after each step with an oracle that uses only version vectors.
