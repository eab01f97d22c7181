# Recovery points

## Problem

A site skips versions that are replaced before they arrive. Release 0.3.0 decided on each shard, from names and paths, which deleted version still
mattered, and reported the positions between those versions' lifetimes. Nineteen cases showed a lost protected version, a wrong lag or a full site, and each
patch had added a heuristic. [Recovery points](../docs/recovery-points.md) replace that: a site completes whole states of its tree.

A Python model of the rules had no violation in 10,000 histories, and failed without any one rule. It had no shards and no failovers. This entry records what the
implementation had to decide beyond it. All figures are from simulated clusters.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Which versions does a point have? | Read each record as of the point, or derive lifetimes from the origin's log | The log. The same ledger then serves a full origin and a relay, which know only positions, and gives R1 its byte counts without row reads. History is read only to find that another site has ended a version. |
| Who measures the rewrite window? | The origin's timestamps and the receiver's monotonic clock, or the origin's monotonic clock | The origin, which gossips a position that is one window old. Timestamps stand still for an hour after a clock is set back, an idle origin's watermark does not move, and the receiver's clock would start again after each partition. |
| Where are points stored? | In memory with markers only, or with each job | With each job. If shards learned of a removed target before that was durable, a new leader would count it as complete. |
| Does every discard delay settling? | The model delays for each version that is in no point | Only for a version that the site lacks. A held one stays in a `Touched` row, so small temporary files on a fast link cause no lag. |
| How long is a predecessor needed? | Until the rewrite is discarded, as in the model, or until the version with which it is discarded | The latter. With the former, each point needed two versions, and one of 20 overlapping calls exceeded 120 s. |
| A truncation to zero without a later write | Always a predecessor, or undecided like an unlink | Undecided, as in 0.3.0. Otherwise emptying a large file makes `sync` wait for all of it. |
| A predecessor that does not fit, or that no site has | Wait for ever, or give it up | Give it up for points that are one window into the rewrite, which is an exception of P2 anyway. A call whose marker needs it succeeds at such a point, with `is_exact: false`. |
| A handle that is opened just before a partition | Keep the own log until a later listing of leases, always or only after a skip | Only after the peer has skipped a version, so a site that keeps up delays no trimming. |

## What failed

- **Making `Touched` rows chunk roots before eviction existed** kept full sites full, and failed three tests.
- **Abandoned transfers keep the link for several seconds.** Beside a job that renames 8 MiB over a file every 4 s, a target took 20 s where the link needs 13.4 s.
  A large version that is in no point now waits while its shard fetches a replaced one. I expected that to lower the lag of that job at 150 s. It stayed at
  73.8 s, so the gain of this change is not shown. Release 0.3.0 stayed under 70 s, because it did not wait after a rename.

## Open points

- A full site needs `snapshot release` even if a third site holds both versions. Evicting then would be safe against the loss of one site, but not of two.
- Eviction probes each retained chunk in every round of a full site, and holds all touched versions in memory.
- `Displaced` rows are still written beside `Touched` rows. Deleting them needs a conversion of those of format 3, and a touch for the final ownership of a purged file.
- The planted bugs of these rules have not been run, and `scripts/planted-bugs` does not pass `--recovery`.
- The simulator's recovery runs have no full disks and no backlog of format 3.
- With the retirement of 0.3.0, 11 of the recovery runs 0 to 39 fail: seeds 2, 4, 5, 10, 14, 15, 17, 19, 24, 31 and 39. A protected version is neither in the
  tree nor in `lost+found`. In seeds 2, 10 and 24 the retirement restored a fragment. It is not known whether the survivors still held the data.
