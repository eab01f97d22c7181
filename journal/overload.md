# Overload

## Problem

Nothing slowed local calls when a site's merges fell behind. At 15,000 operations/s per site, lag reached 230 s and the disk
was full after seven minutes. Any remedy must keep P8, so it cannot make a site wait for the progress of another, and it must
not slow a lightly loaded site that merges a large backlog after a partition.

## Options

Only the last was built. The others were rejected on paper.

| Option | Against |
|---|---|
| A larger share of the event loop for merges | Merges are often limited by their waits, on loops that are half idle |
| Origins slow down for a receiver that is behind | Calls would wait for another site |
| A delay for each call, in proportion to the backlog | It punishes an idle site, and every catch-up, for no gain |
| A limit while the backlog grows | The backlog also grows while a healed link delivers it. In timestamps, it need not shrink either: a burst is merged more slowly than it was written |
| Refuse calls above a rate | Retries cost CPU, and after 12 s overload would be an error |
| **Admit a multiple of the rate at which the busiest peer's calls are merged** | Does not help a site that is much slower than its peers |

The chosen rule needs no estimate of capacity. During a catch-up the merged rate is high, so a light load stays below the limit.

## What failed

The first version lowered the multiple from 1 to 0.5 between 1 s and 2 s of backlog, and lifted the limit below 0.5 s. In the
simulated test, at three times the capacity, the backlog then swung between 0.2 and 3.1 s: the age of a backlog reports a burst
only seconds later. The slope now ends at 4 s, and a limit stays until the backlog is gone.

With larger cuts, the test failed again. The site that writes most has least to merge, so it lost its backlog and its limit, and
then kept both peers behind. A limit now also stays while rounds are long and merge at least half as much as during the backlog.

**That instability is not fully removed.** In the test, a site's own calls do not slow its merges. When it runs for 100 s instead of
20, two sites settle at one and a half times their share, and the third falls behind by a third of a second each second, at the
lowest multiple. No rule that a site applies to its own backlog can prevent that. Real sites are coupled the other way: one merges
about 200,000 operations/s while it takes 3,000 calls/s, and 60,000 while it takes 11,000 (the latter on a busy machine).

## Result

Three runs of `metadata --rate 30000 --duration 80 --shared-entries 10000 --directories 30000`, with five sites on an idle 32-core
machine and its disk: the slowest site completed 16,000 to 17,200 operations/s, within 4% of the mean of all sites. Visibility p99
was 3.9 to 4.4 s, and no call failed. The rate swings by about a quarter with a period of 10 to 20 s. No longer run was made.

## The site without a backlog

The rule that kept a limit "while rounds are long" did little, and at the firm's peak, where all rounds are long, one failover would have
left the limit on for ever. The test above, with the time to drain the lag after the load, for seeds 0 to 3:

| Limit once the backlog is gone | Load, s | Drain, s | Calls/s of the three sites, seed 0 |
|---|---|---|---|
| None | 60 | 28, 30, 20 | 198, 509, 198 |
| As with a backlog of age 0, while rounds are long (before) | 60 | 25, 27, 17 | 201, 481, 202 |
| The busiest peer's rate, divided by the utilization of merges | 100 | 13, 31, 24, 28 | 206, 278, 264 |
| The mean peer's rate, divided by it | 100 | 15, 2.7, 1.7, 1.8 | 187, 277, 272 |
| **85% of that, while the utilization is above a half** | 100 | 0.2, 0.2, 0.2, 5.8 | 220, 232, 229 |

The capacity is 250 calls/s per site, so stability costs a tenth of it. One seed still drifts. This was not measured on real machines.
