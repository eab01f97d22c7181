# Path walks, traversals and absent names through a mount

## The problem

On five sites with five mounts each, `bench metadata --via mount` completed about 1,000 operations/s per site, against 15,000 through the
library. Tools that only read paid a round trip for each file, and a request for each absent name.

The benchmark itself had one thread with 12 calls in flight for each 1,000/s offered, so a mean latency above 12 ms failed any rate. It now has
one thread with 64 calls for each mount. All figures here, also those of 0.3.0, have that change.

## Walks through changing directories

The kernel checks a directory's permissions with `GETATTR`, before each lookup in it and again before each change. `stat` sends the same
request, and must show exact times. Any change of an entry recalls those, so each check cost a call to a node, and for a split directory a read
of every partition. That was half of all calls.

| Option | Result |
|---|---|
| Times that can be 140 ms old | Rejected: Python, git and make compare them. |
| New attributes in place of a recall | Not built. A directory here changes 25 times for each use by one mount, and the writer would still wait for all holders. |
| No `default_permissions` | Not built. The kernel would then walk cached names without any check, and the barrier of a recall would be lost. |
| `/proc/TID/syscall` | Not built. It cannot tell the checks on the path of a `stat` from its last step, and can wait for a timer tick. |
| **`/proc/TID/stack`** | Chosen. It shows whether `fuse_permission` has sent the request. A read takes 8 µs, and 9% of a busy mount's time. |

A check, and any lookup of a directory, now repeats the attributes that the kernel already has if the lease on the directory's owner, mode and
union confirms those. Such a reply has no timeout, so a `stat` always asks again. The names of kernel functions are no stable interface, so an
unknown stack gets exact times. A directory with 16 checks in 250 ms gets them too, because its kernel timeout then saves more than the call costs.

One build with a switch, and a log line for each request. These are single runs with 2,000 directories and 5,000 shared entries. The counts
include the benchmark's probes, but not its path queries or the lease polls.

| `metadata` | | Exact times | Now |
|---|---|---|---|
| One site, five mounts, four busy cores | Calls per operation | 5.0 | 2.7 |
| | of these, for attributes of directories | 2.3 | 0.2 |
| | FUSE requests per operation | 9.5 | 10.5 |
| | Mutations that wait for a recall, per operation | 0.46 | 0.22 |
| | Operations/s | 1,050 | 1,520 |
| Five sites, 600/s each, idle machine | Calls, and FUSE requests | 10.3, 18.1 | 6.0, 22.4 |
| | p50 and p99, ms | 12.2, 115 | 6.8, 64 |
| Five sites, saturated | Operations/s per site | 1,070 | 1,260 |

The FUSE requests grow, because a reply without a timeout serves only one check. The switch also covers the access lease that now comes with
a directory's attributes. Without that lease, the kernel never cached the name of a directory in which nothing was looked up: 4,000 `stat` calls
sent 4,000 lookups.

## Traversals and absent names

Counts for `scripts/bench-reads`, which do not depend on the machine's load, except for lookups.

| Change | Measure | Without | With |
|---|---|---|---|
| Directories are leased ahead, with their access | `find`, 150 directories: calls for attributes and access, and `LOOKUP`s | 234, 464 | 41, 173 |
| Manifests and small chunks are read ahead | `grep -r`, 3,000 files: calls for an open | 3,000 | 2 |
| Names are leased in batches after three misses | `find` in a directory of 3,000: `Lookup` calls | 2,109 | 14 |
| Negative dentries | `gcc`, 16 files: `LOOKUP`s, serial and with eight jobs | 58,300, 59,600 | 16,200 to 22,500, 12,100 to 13,100 |

A name gets a negative dentry only at its second miss, so the lookup before a create gets none. The control commands, such as `clone`, changed
entries through the mount's client without telling its kernel. With negative dentries that hid a new clone, so their changes are now recalled.
That includes attributes: the mount that ran `snapshot restore` showed the former mode until the kernel's timeout ended.

## Where the time goes now

[The results](../docs/mount-performance.md#tools-that-read) miss all targets for reading tools, and those for five sites on one machine.

**Five sites.** The machine is the limit. At 600 operations/s per site, 20 of its 32 cores are busy: 9 for the nodes, 7.5 for the mounts and 3.7 for the
benchmark. The probes of 25 threads add 500 creates, 2,000 reads and up to 10,000 polls a second, which are not counted as operations. With a fifth
of them, on tmpfs and without splices, the sites completed 2,200/s each on 29 cores. That is 2.6 ms of processor time for an operation, where 5,000/s allows 1.3 ms.
The library needs 0.6 ms. A busy mount's profile is flat: 20% for sending to nodes, 10% for `epoll_wait`, 9% each for replies and for stacks.

| Saturated, on disk | Per operation | Median, ms | Mean, ms |
|---|---|---|---|
| `RENAME` | 0.37 | 9.7 | 12.6 |
| `CREATE` | 0.52 | 7.3 | 9.6 |
| The wait for write order, which those include | 1.42 | 0 | 1.9 |
| The wait for a recall, likewise | 0.15 | 1.6 | 3.1 |
| `LOOKUP` | 5.5 | 0.3 | 1.9 |
| `GETATTR` | 9.1 | 0.1 | 0.2 |

A create takes 5.6 ms on tmpfs too, so those times are mostly queueing for processors. Of 1,600 callers, 1,415 then wait for the kernel's rename
mutex. 15% of the mix moves between directories, so a mount completes at most 6.7 operations in the time of one move.

**One site** leaves 23 cores idle, and that mutex is its limit: 286 of 320 callers wait for it, and it is held for 5.9 ms per move. In `eda` on five
sites, 880 callers wait in `close` for their mount's one commit in flight. The read p99 of `eda` on one site, 40 to 48 ms, is not explained.

**Reading tools.** `grep` takes 220 µs for a file, which is four requests: `OPEN`, `READ`, `FLUSH` and `RELEASE`. It no longer waits for a node.
`gcc` looks each header up in each directory before the right one, and a negative dentry lasts 140 ms, about one compilation. Python takes only 1.1
to 1.7 times as long as on ext4, so no file system could make it three times as fast.

## Wrong guesses, and what was not built

- **A first comparison showed mutations twice as slow with the new walks.** The wait had moved: the permission check used to absorb it. The sum was equal.
- **Python showed no gain** in that run. A version manager's wrapper took most of the time, so the script now finds the interpreter first.
- **Refusing leases on the attributes of contended directories** gave 1,360/s against 1,260, and **no splices** 1,450. Runs of one build differ by more, so neither was taken.
- **No lookup before a create or rename** would save 0.66 of the 2.7 calls. The stack shows that a lookup belongs to an `open` or a `rename`, but not its flags, or which of
  the two names it is. A wrong guess would report an existing name as absent.
- **`FOPEN_NOFLUSH` for readers** would save a quarter of `grep`'s requests. But `FLUSH` is the only notice that a process has closed a descriptor, and so lost its `fcntl` locks.
- **Timeouts for the attributes of an alias.** With this many moves, nearly one lookup per operation finds a moved directory, and few are spliced. An alias costs a `GETATTR` in each walk.
  A timeout would need each change through an older node to expire it.
