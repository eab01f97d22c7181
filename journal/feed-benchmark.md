# Measuring one site with few machines

## Problem

A site's merge rate could be measured only on five sites of its size, because each site must merge the other four. That is 200 machines.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A process that poses as four peers, and replays recorded batches on schedule | It needs their node certificates, and a second implementation of streams, gossip and the history check. Without those the site trims and collects nothing. Recorded timestamps would have to be rewritten inside each operation |
| Generate operations directly | The same, and the generator would have to stay a valid history through races and cycles |
| Pace real streams by a bandwidth limit | A shard then gets 256 KiB every few seconds, and the cut waits for the last shard, which no real load resembles |
| Small real peers record their streams while the large site is cut off | Chosen: `bench feed`, 65 lines. The streams, certificates and checks are those of production |

## What it cannot show

The site gets a backlog, not a steady load. So the result is an upper bound of the merge rate, in cuts larger than a visibility of 1 s
allows, and it has no visibility. The peers merge the site's own calls slowly, so its collection lags during the run.

One run on three shared cores, with peers of 3 nodes and a last site of 5, was verified. It has not been run on separate machines.
