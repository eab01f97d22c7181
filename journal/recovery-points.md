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
| A predecessor that does not fit, or that no site has | Wait for ever, or give it up | Give it up for points that are one window into the rewrite, which is an exception of P2 anyway. A call that started after the discard succeeds at such a point, with `is_exact: false`, and an earlier one fails. |
| A handle that is opened just before a partition | Keep the own log until a later listing of leases, always or only after a skip | Only after the peer has skipped a version, so a site that keeps up delays no trimming. |

## What failed

- **Making `Touched` rows chunk roots before eviction existed** kept full sites full, and failed three tests.
- **Abandoned transfers keep the link for several seconds.** Beside a job that renames 8 MiB over a file every 4 s, a target took 20 s where the link
  needs 13.4 s. The lag at 150 s was 73.8 s, against a limit of 70 s that 0.3.0 had met. Three changes were tried in turn:

  | Change | Lag at 150 s | Greatest lag in 300 s | Targets of 22 s |
  |---|---|---|---|
  | A large version in no point waits while a fetch of a replaced one runs | 73.8 s | not measured | not measured |
  | It waits while the ledger lacks a replaced one, and a running fetch stops too | under 56 s | 76.1 s | 4 of 19 |
  | The wait for a purge starts at the deletion, not at the arrival of the write | under 55 s | 68.1 s | 1 of 21 |

  The first did nothing, because the target's fetch usually starts while its version is still live, and so did not count. Dropping R3's wait after a
  rename was not tried: the model counts a rename over a missing version as a discard.
- **A relayed site gave up its targets without end**, and its lag reached 198 s in 200 s. My first guess was that the relay completed its own later point
  before the relayed version. That was true, and its fix passed the test's seed, but the test failed again after unrelated changes. A trace showed the second
  cause: after a failed fetch, the site waited 10 s for the cut-off origin, and then read the relay's position, which had passed the version by fetching it.
  The position is now read before the fetch, and the fetch is repeated during the wait. Eight seeds then had lags of 47 to 66 s.
- **Eviction counted a chunk with one replica as held.** A write to full disks leaves such chunks. The site then saw nothing missing, evicted nothing and stayed full.
- **The recovery runs lost a protected version in 11 of 40 seeds**, which looked like a fault of the rules. A check before the retirement showed that no failure was
  one of retention. The retirement of 0.3.0 had not given the retained versions a name. With retirement from history, seeds 0 to 239 pass.

## Inexact results of `sync`

A call without a point of its own succeeds at a later one. Failing all such calls would fail each fifth overlapping call, although the later point meets the same
conditions and so keeps P2. The exception was a point that had given up a predecessor: there, the passing of the rewrite window turned a missing version into success.
The points now store the last such discard, and a call that started before it fails. If the discard precedes the call, the call still succeeds, because the fragment is what was saved then.

## A full site beside a third site

A site that has no room for both `input` and `input.gz` cannot keep the guarantee alone and also catch up. Release 0.3.0 freed `input`, and lost both with the origin.
Evicting it once a third site had settled past its end was built, and [removed again](successors-at-other-paths.md#a-full-site-beside-a-third-site).

## Open points

- Eviction probes each retained chunk in every round of a full site, and holds all touched versions in memory.
- The log of a full site grew by about 10 to 28 KB/s, where that of 0.3.0 did not grow. Collection rounds and updates of the history horizon are suspected, but not shown to be the cause.
- A relay can skip a version that is overwritten in place before it hears of the served site's point. That site then takes another target. No test bounds its lag beside such a writer.
- The simulator's recovery runs have no backlog of format 3, and only 2 of 240 seeds evict a version. They have not yet caught the planted bug
  `recovery_sync_accepts_later_point`. It needs a later point that is complete before a marker's, which the order of the fetches makes rare.
