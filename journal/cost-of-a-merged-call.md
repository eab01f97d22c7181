# The cost of a merged call

## Problem

Each call is merged at four other sites. That was thought to be over half of its CPU time, and the checks that 0.5.0 adds had not been measured.

## The checks of 0.5.0

Release 0.4.0 and commit `5ddbb165` ran alternately on an idle 32-core machine, with five sites of three nodes on tmpfs. From the 15th second on, a loop ran `status`, then `sync`
for the whole cluster, and then slept for a second. All six runs were verified, and completed over 11,970 calls a second.

    pandofs bench metadata --rate 12000 --duration 45 --directories 20000 --shared-entries 30000

| Three runs each | 0.4.0 | `5ddbb165` |
|---|---|---|
| CPU for an operation, µs | 451, 439, 433 | 404, 405, 401 |
| `data_seconds`: median | 0.97, 1.18, 0.75 | 0.94, 0.74, 0.84 |
| `data_seconds`: greatest | 3.5, 2.3, 1.4 | 2.0, 1.4, 1.5 |
| `sync`: median of 9 to 14 calls, s | 1.41, 1.58, 1.02 | 1.28, 1.01, 1.09 |
| `sync`: slowest, s | 4.1, 2.3, 1.4 | 1.6, 1.5, 1.6 |

So the checks cost nothing that this load shows. Why 0.4.0 needs more CPU was not examined. The rate is one that both builds hold, and is below the 15,000 of the target.

Those files have no chunks, so no point reads a row. In a profile of `bench eda`, whose files have them, the fetcher had 0.7% of the samples, the scanner with its ledgers 0.7%,
the chunk collector's scans 0.9% and the release of `Touched` rows 0.2%. That was one run of three sites on a busy machine. The cost in lag of
[temporary files](completeness-from-rows.md#temporary-files) is in another entry. A catch-up of 0.4.0 was not profiled.

## Where a merged call spends its time

The first guess was wrong. Under a steady load of three sites, the steps of the data shards have 5% of the samples, and the storage engine has 33%. A merged call is expensive
because three replicas store, checkpoint and compact its rows. Only in a catch-up do the steps lead, with 44%.

That share was mostly memory traffic. Decoded operations, claims and header deltas were collected in vectors, which were grown, copied and sorted, and each name was a
reference-counted allocation.

| Change | Share of a catch-up before | After |
|---|---|---|
| A name of up to 30 bytes is stored inline | Reference counts, 6.8% | 2.2% |
| Claims and deltas are encoded when they are produced, decoded into their final vector, and sorted by a cached key | Decoding and sorting in step 1, 4.5%; encoding, with the vectors, 2.5% | 0.8%; 1.0% |
| Records are encoded without clones | 3.2% | 1.0% |
| Items are sorted before they are decoded | Planning, 9.4%, of which 2.1 are page faults | 5.9% |
| A purge deletes a `Lineage` row only if it exists | One row for each deleted file on each replica | Not measured |

The shares are from one profile each. Page faults had 12% of the first and under 1% of the second, which the changes cannot explain alone, so the table overstates their gains.

One backlog of 800,000 calls from two origins was replayed into a restarted site, on 7 cores of a busy machine, alternately with both builds. The site needed 19.3 and 16.5 µs for
an operation before these changes, and 14.6 and 12.8 µs with all of them. They were not timed one by one, and not under a steady load, where the profile allows a few percent.

## Receiving a backlog

In a catch-up of 30 million on five sites of 40 machines, the data shards had their backlog after about 7 s. The topology shard has five times their bytes, and took 24 s, at a
steady 110 batches a second. Its event loop allowed four unapplied batches, because it counted their 256 KiB, although each is logged as a frame of about 90 KiB. The limit now counts
the logged bytes, which allows 11. The gain was not measured. The streams themselves resumed within 3 s of the heal.

## What was left

| Idea | Why not |
|---|---|
| Retain less history while all points are complete | A later operation of the origin decides whether earlier content is needed, and P2 gives it 30 s. Any point can become the snapshot of a retired site. |
| Decompress each frame once | All three passes have 2.5% of a catch-up, and the decoded backlog would have to stay in memory. |
| A faster decoder of integers | It has 2% of a catch-up, and would replace a library. |
| Pace the chunk collector for each event loop | Its share above is small. The latency of calls during a round over millions of files was not measured. |
| Fewer rows for a call | The remaining ones are the record, its entries, and one delta for each directory and cut. Fewer need a new format. |
