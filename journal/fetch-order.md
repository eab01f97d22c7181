# Which versions to fetch, and in which order

## Problem

Each shard fetched the attachments of an inbox in order, 128 at a time, and looked for a replacement only after a failure.
A file with 10,000 versions took 35 to 83 s to catch up, the lag of a log that grew by 12 KB/s rose to 27 s, and 128 large
files blocked every small one behind them.

## Changes

The figures are from simulated clusters at a round trip of 250 ms. Each compares the final code with and without one change, except
where it says otherwise.

| Change | Without | With |
|---|---|---|
| One task per file, which fetches what the merged rows need. In a backlog it waits for the merge. | 300 of 300 versions fetched | At most 10, also for truncation and for rename |
| A position in the inbox for each size class, and 2,048 small transfers in place of 128 | 4,000 files of 8 KiB arrive 40 round trips after the last is saved | 6.4 round trips |
| The same, behind 150 files of 1 MiB at 5 Mbit/s | A file of 300 kB is missing after 2.5 s | It has arrived |
| The last extents stay in the manifest's root | An append of 256 bytes stores 7,068 at the receiver | Under 768 |
| Dropping the fetch of an old small version once a newer one is merged | 2,000 versions take 4.7 s, and 200 take 1.9 s | Under twice the time |

With real processes, 4,000 versions of one file caught up in 1.8 s.

## Failures and rejected options

- **A cut in the middle of a backlog shows a dead version.** Finding out that no site has it took 2 s, while the live version took
  0.3 s. Waiting for the whole backlog to merge would stop all fetching under overload, so the fetch is dropped instead.
- **Dropping every replaced fetch** would never complete a file that changes faster than it is transferred. A large one is dropped
  once, and then finished.
- **Counting an unmerged newer version as the replacement** would save the 300 ms that a cut waits. But the final cut of a retirement
  can fall between the two versions, and the older one would then be lost outside the reported lag.
- **Classing an append to a large file as small** needs the added bytes, which a stream item does not have. The difference of the sizes
  would also put a rewritten dump ahead of small files.
- **Merging a log's small extents in the editor** keeps the tree flat, but ships each byte about five times, and makes an append
  read the file.

A log that grows without pause still lags by two transfers of up to three round trips each, because its transfers do not overlap.
