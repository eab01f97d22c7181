# Checking answers and trees

All figures are single runs on one 32-core machine that other builds and tests kept at a load average of 20 to 100. They
size the tools. They say nothing about the file system's speed.

## How a benchmark can know the right answer

Sites must act on each other's objects, and every answer must be checked. These pull against each other: if any site may
touch any file, `ENOENT` is always a legal answer, and a lost file goes unnoticed.

| Option | Verdict |
|---|---|
| Random calls on a shared set of names, tolerating the errors that a race can give | Not built. It checks almost nothing, and the failed calls distort the mix. |
| Record a history and check it afterwards | Not built. At 150,000 calls a second, the history is unbounded memory. |
| One holder per object; pass it on when the store's merged vector covers the last call | Not built. It trusts the mechanism that is under test, and does not work through a mount. |
| One holder per object; pass it on with a probe file that is causally later | Chosen. |

The probes were needed for the visibility figure anyway. A site that reads a probe and then misses an earlier effect has
broken causal order, so the load also tests that promise. Exclusive holding removes all races, so races are staged on
purpose, and only those calls may fail. A test removes one file behind the benchmark's back, and the run fails.

In a 45 s run at five sites with a partition, a node killed at each of two sites and a third site without a quorum for
15 s, there were 221,382 successes, 2,820 refusals, 299 unknown outcomes and no wrong answer. Offered 200,000 calls a
second at each of three sites, far beyond capacity, the process peaked at 190 MB.

## Directory moves

Moving a random directory under another random directory drives the tree towards a uniformly random tree, whose depth
grows with the square root of its size: hundreds of levels for 100,000 directories, where the workload calls for ten.
This is reasoning, not a measurement. So ordinary moves keep a directory on its level, which also means that they form no
cycle. Cycles come from staged pairs of moves, and count only if both calls succeeded and lookups then show exactly one
of them undone. Polling the conflict list was rejected, because a later pin takes an undone move off it.

## The cost of generating load

The runtime's timers round up to a millisecond, a tenth of the latency budget, so the open loop sleeps on a `timerfd`.
At 15,000 calls a second on one thread, a run of about 110,000 calls, including setup and `fsck`, used 4.3 s of CPU with
16 clients and 3.4 s with 4. The difference was all system time. At that cost, 150,000 calls a second need five or six
cores.

Through a mount, no path stays valid while other sites move its ancestors. A descriptor for each directory would need
500,000 of them, against a hard limit of 20,000 here, so descriptors are cached and a miss asks the library for the path.
The first version let 2,048 calls queue for 16 blocking threads. Probes waited in the same queue, so under overload the
visibility figure included it. A thread now keeps 12 calls in flight.

The first version also read the probes of one origin one after another. They are made 20 times a second, so once a read
took longer than 50 ms the reader fell behind, and its own queue counted as visibility time: 43 s in one run, after
replication had caught up. It now reads up to 64 at once while reads succeed.

The mount workload found that `rename(2)` fails with `ESTALE` on a directory that another site has moved, if the mount
has seen it at its old place and has not looked it up since: the kernel cannot move the old dentry while `rename` holds
the rename mutex. Invalidating that dentry would not free one that is a working directory. The mount instead gives the
directory a second node id (`fuse/src/nodes.rs`). It does so only where the kernel's own move would fail or may have
failed, because only that move keeps `getcwd` current.

## fsck

`fsck` shares the row types and routing functions with the nodes, and no merge rule. It resolves each file record as it
arrives, and keeps a claim and a 16-byte fingerprint instead of the record. Names are assigned by sorting whole
directories, without name groups, so a mistake in the grouping shows as a difference.

One site with 1.7 million entries took 13 s, 7.3 s of CPU and 506 MB, or 300 bytes an entry. Sites are checked in
parallel, so their memory adds up: five sites of 5 million entries would need about 7.5 GB, by extrapolation. A site of
150 million files needs an external sort, which is not built.
