# What the fixes of 0.3.0 cost

Three alternating runs of `d3cde17` (0.2.0) and `4f01734`, on an idle machine with 32 cores and one disk. Nothing was tuned.

| Measure | 0.2.0 | `4f01734` |
|---|---|---|
| `bench metadata --rate 3000` on five sites: CPU µs per call | 770, 781, 784 | 800, 814, 814 |
| The same: median latency in ms | 3.0, 3.2, 3.7 | 3.3, 3.4, 3.5 |
| Untar of 3,000 files of 3 KB through a mount, in s | 10.2, 10.5, 11.5 | 11.4, 11.2, 10.9 |
| Write and `fsync` of 256 MiB in calls of 64 KiB, in s | 1.18, 1.11, 1.24 | 1.21, 1.18, 1.17 |
| First read of that file through another mount, in s | 0.28, 0.33, 0.27 | 0.62, 0.56, 0.59 |
| Cached read in calls of 4 KiB, in s | 0.068, 0.069, 0.067 | 0.071, 0.068, 0.070 |

A call takes 4% more CPU, and an uncached sequential read takes twice as long. Which fix causes the latter was not measured.
The other differences are within the spread. [The entry of F129](bugs/replication/f129-catch-up-stalls-local-calls.md) has the catch-up.

A later measurement of `e0f8f6c`, made in the same way:

| Measure | 0.2.0 | `e0f8f6c` |
|---|---|---|
| CPU µs per metadata call | 808, 808, 811 | 852, 833, 840 |
| Median latency in ms | 3.5, 3.8, 4.1 | 4.1, 3.6, 3.8 |
| Untar, in s | 9.6, 10.7, 10.4 | 14.4, 13.0, 12.1 |
| Write and `fsync`, in s | 1.29, 1.30, 1.20 | 1.60, 1.55, 1.54 |
| First read, in s | 0.28, 0.26, 0.30 | 0.67, 0.64, 0.68 |
| Cached read, in s | 0.094, 0.099, 0.090 | 0.126, 0.094, 0.095 |

Untar now takes a quarter longer, and a write a fifth. The probable causes are the truncation mark of each new file, and the
read of `/proc` for each write. These mounts do not squash root, so they do not show the cost of F53's fix.

And of `0784139`:

| Measure | 0.2.0 | `0784139` |
|---|---|---|
| CPU µs per metadata call | 807, 798, 808 | 833, 841, 828 |
| Median latency in ms | 3.6, 3.7, 3.5 | 3.5, 3.9, 3.4 |
| Untar, in s | 11.7, 12.1, 11.0 | 14.0, 15.7, 12.9 |
| Write and `fsync`, in s | 1.33, 1.27, 1.19 | 1.41, 1.62, 1.49 |
| First read, in s | 0.32, 0.32, 0.32 | 0.61, 0.68, 0.60 |
| Cached read, in s | 0.097, 0.102, 0.094 | 0.096, 0.097, 0.095 |

The fixes since `e0f8f6c` add no cost that these runs can show.

And of `5604ca7`, with a catch-up of 10 million operations:

| Measure | 0.2.0 | `5604ca7` |
|---|---|---|
| CPU µs per metadata call | 819, 791, 797 | 812, 816, 803 |
| Median latency in ms | 3.9, 3.4, 3.4 | 3.7, 3.8, 3.3 |
| Untar, in s | 11.7, 9.8, 10.2 | 13.2, 14.0, 12.8 |
| Write and `fsync`, in s | 1.53, 1.16, 1.24 | 1.28, 1.45, 1.50 |
| First read, in s | 0.32, 0.29, 0.29 | 0.60, 0.66, 0.60 |
| Cached read, in s | 0.094, 0.124, 0.092 | 0.092, 0.096, 0.104 |
| Catch-up: convergence, in s | 142, 164, 151 | 180, 179, 174 |
| Catch-up: failed local calls | 65; 145,355; 78,112 | 0; 0; 0 |
| Catch-up: p99 of local calls, in s | 67.2, 35.9, 69.9 | 4.1, 2.6, 0.8 |

The catch-up takes a fifth longer. Which fix causes that was not measured.
