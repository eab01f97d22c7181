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
