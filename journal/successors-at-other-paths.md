# Successors at other paths

## Problem

A job that repeats `rm step1; write step2` has none of its files for most of the time. If other traffic makes the
[recovery points](recovery-points.md) rare, all of them can fall into those gaps. The site then holds no step, although the lag has passed many. In a simulated
cluster, steps 48 to 59 were all lost, and step 48 was outside the lag. A successful `sync` did not protect a step either.

The series and the measurement by timestamps that this entry chose were [removed later](completeness-from-rows.md), in favor of its first option.

## Options

All figures are from simulated clusters with a link of 5 Mbit/s.

| Option | Result |
|---|---|
| A deleted version is a predecessor of each file that its user creates within 30 s | It closes the loss, but each point needs all temporary files of 30 s. Four tests failed: two lags passed their limits, at 75 s and 116 s, and two `sync` calls exceeded 120 s. |
| Ship nothing more, and keep such versions in the lag | Not built. A stream of temporary files always has one, so no point would settle. The lag would grow without bound, `sync` would never end, and the origin could never trim its log. |
| The first option, until a later file of the same directory, length of name and size is deleted | `sync` exceeded 120 s beside a job that writes `N/f` in a new directory each time. |
| The same, or of the same name and size | Chosen. All tests pass. |

The last condition defines a *series*. It only ever ends the need for a version, so a job whose files are of different series, shards or size classes
costs bytes and loses nothing.

## Decisions

- **The receiver matches creations to deletions.** The origin would need a lookup by user on another shard for each `create`. It only adds the
  caller's uid and two hashes to the unlink of a file with chunks. Each shard reports when its users have created files, and the next poll tells the other shards.
- **A deletion alone ships nothing.** Otherwise deleting a large file that has not arrived would no longer relieve the link.
- **A version is replaced when the later file is deleted, not when it is written.** A job with two files may write them in another order than it deletes them.
- **A point does not wait for these versions if the present state lacks under half as many bytes.** `rm huge; touch x` would otherwise hold the lag until `huge` has arrived.
  The point then neither settles nor confirms a `sync`; one that is 30 s later does.
- The 30 s after a deletion are measured on the origin's timestamps. A clock that steps forward can hide one step, which the wait of R3 still covers.

## What remains

If the job also writes and deletes a temporary file of the same series between two steps, that file counts as the successor. The log
`write t1; rm t1; write t2; rm t2; ...` is the same for one job whose steps are all these files, and for 50 interleaved jobs that each continue 50 files later.
To protect each of those, a site needs all files of 30 s, which is the first option.

## A full site beside a third site

A full site used to evict `input` once a third site held `input.gz`. Losing the origin and that third site then lost both. Any rule that evicts
before the successor has arrived has such a pair of sites, so the eviction was removed. The site now stays full until an administrator makes room, as it always did in a cluster of two.
