# Tools that write through a mount

## Problem

With delegations, a mount was no faster than 0.3.0 for untar, `git clone`, `rsync` and `git commit`, and the targets are twice the best peer. An
earlier study on six loaded cores had blamed wake-ups and redundant requests, and had predicted 1.6 to 1.8 times from removing them.

**That guess was wrong for an idle machine.** They are gone, and most tools gained between nothing and 1.6 times: [the figures](../docs/mount-performance.md#tools).

Unless stated otherwise, times are medians of three runs on an idle virtual machine with 32 cores, and one site on one disk. Runs of one
build differ by up to 40%, so a gain below 10% cannot be seen.

## One file of each tool

`MOUNT_LOG=LOG scripts/bench-tree MOUNT 500` gives these counts. The *floor* is the rounds times 0.32 ms, for two loopback round trips and one log write.

| Tool | Durable rounds | Floor, ms | Now, ms | Other calls before | Now |
|---|---|---|---|---|---|
| Untar | Create, commit with the times | 0.7 | 3.3 | `LocateFile`, 0.1 `Acquire` | None |
| `git clone` | Create, commit | 0.7 | 3.4 | 0.1 `Acquire` | None |
| `rsync -a` | Create, `fchmod`, commit, times, `chmod`, rename | 2.0 | 6.7 | 2 `LocateFile`, 0.3 `Acquire` | Not counted |
| `cp -a` | Create, commit with the times, `chmod` | 1.0 | 3.9 | 4 `LocateFile`, 2 `ListXattrs` | None |
| `git add` | Create, commit, link, unlink | 1.5 | 6.2 | 0.1 `Acquire` | None |
| `rm -rf` | Unlink | 0.35 | 1.2 | None | None |
| `echo >>` | Commit. Before, the grant was a second one | 0.32 | 1.7 | None | Two at once, to open |
| `svn checkout` | Two files as for `rsync`, with 4 rounds each. Four SQLite commits, each with an `fchown` | 5.1 | 40 | Not counted | 3 `Open`; 190 requests |

[`tool_counts.rs`](../crates/pandofs/tests/cluster/tool_counts.rs) asserts the counts of five of them.

## Where the time goes

An untar of 400 files took 1.18 s with a log line for each request and call. This is the median time from each line to the next:

| Step | Count | µs | Share |
|---|---|---|---|
| `CommitFiles` | 409 | 932 | 34% |
| `Create` | 400 | 874 | 32% |
| `SETATTR`, which waits for a chunk write in 37% of the files | 421 | 61; 245 on average | 9% |
| The other FUSE requests, including the time in `tar` | 2,900 | 44 to 66 | 16% |
| `MakeDirectory`, and the attributes of directories | 22 and 89 | 1,637, and 330 to 780 | The rest |

A round takes 0.9 ms, of which the disk has 0.17 ms. On tmpfs, an unlink still took 0.87 ms instead of 1.04 ms. With all processes
on one core of a busy machine, where no core has to be woken, `mknod` took 0.55 ms. It costs 66 system calls and 17 context switches in the
mount and the nodes, and the profile is flat: the leader 35%, the mount 28%, each follower 12%, and the log threads the rest.

## Changes

| Change | Gain by itself |
|---|---|
| The event loop reads `/dev/fuse`, with a decoder of our own, because `fuser` dispatches only on its threads | Not timed apart. With the next three rows, 400 files: untar 1.50 to about 1.0 s, `cp -a` 2.78 to 1.6 s, `rm -rf` 0.53 to 0.42 s. `rm -rf` has only this one. |
| A lease tells that a file has no extended attribute and no tombstone | 6 calls for each file of `cp -a`, and 1 for untar |
| No `Watch` report for a new file | It raced the file's own commit in a tenth of the files. The leader then asked for a refresh, which opened a control descriptor. |
| The `status` files of recent callers stay open | 18 to 10 µs for that read, in a loop of its own |
| A file that is closed twice in a second keeps its delegation | One round for each `echo >>` |
| An overwrite under a delegation does not read `/proc/TID/syscall` | One hand-off to another thread for each |
| The calls that wait for a commit share the next one | `eda` on one mount, with the rows above: 1,595 to 4,321 operations/s |
| The files of one commit share the search for their readers | 32 watched files: 2 to 10 s a commit became 40 to 950 ms, on a host with a load average of 140. On the idle one, 74 ms became 51. |
| A burst of appends keeps the delegation for 3 ms | Eight mounts in tight loops: 446 to 10,988 lines/s. The p99 rose from 26 to 39 ms. |
| `write_order=session`, off by default | A small file beside a stream: 29 to 11 ms |

**The shared commit** was a defect. Each waiter planned a transaction with only the edits from before its own call, so 32 closes took 32 transactions in turn.

**The search** reads `/proc` for each thread of the host. With 31 at once it outlasted the second for which its result holds, so each later commit searched again.

## Chunk writes

A small chunk was appended to its segment, and an `fdatasync` that lengthens a file also saves its metadata. Three processes that each wrote 8 KiB at the same time
took 470 to 580 µs for an append, 230 to 250 µs for an overwrite, and 210 to 240 µs for an overwrite with `O_DIRECT` and `O_DSYNC`. That was on ext4 and a busy machine.

So a run of short appends now writes up to 1 MiB of zeros ahead. Their length is at most half of that run, because a fixed length would be written again
after each large chunk. [SQLite in WAL mode](cost-of-0.5.0.md#three-commits-for-an-insert) takes 21% less time with them.

## Not kept

Untar and `cp -a` of 400 files, in seconds, with one switch each:

| Variant | Untar | `cp -a` | Verdict |
|---|---|---|---|
| None | 1.14 (1.07 to 1.51) | 1.68 | |
| The mount never polls | 1.14 | 1.70 | The polling of idle hosts gains nothing for these tools. It stays for reads. |
| It polls only for 100 µs after each reply, at any load | 1.19 | 1.76 | Reverted. On busy cores, `mknod` took 0.59 to 0.81 ms with it, and 0.57 to 0.65 ms without. |
| No credentials are read from `/proc` | 1.08 | 1.58 | Not built. Without the groups, a node would grant the "other" bits of a mode such as 0707 to a member of the group. |
| Inline content up to 16 KiB | 1.18 | 1.62 | Not built. The chunk writes are 7% of an untar, and records, merges and the WAN would carry those bytes. |
| The nodes poll for 1.5 ms after input | 1.61 | 2.38 | Slower, against [an earlier trial](mount-latency.md#changes). The cause was not found. |

| Option | Why it was not built |
|---|---|
| A chunk write in parallel with its commit | A crash could leave a version without its data. |
| Answer a `chmod` or `chown` that changes nothing from the delegation | It saves one round of `rsync` and of SQLite as root, but its ctime would not be saved, and it can decide a race with another site. |
| Send the commit of the write order together with the call | Only one waiting call could travel with each commit, and the two are usually on different shards. |
| A `chmod` in the commit of the unsaved edits | No measured tool makes one at that point. Times already travel that way. |
| `FOPEN_NOFLUSH` for readers | Closing any descriptor must release the `fcntl` locks of its process. |
| Appends without the delegation | Lines would no longer be in real-time order. |
| The leader appends to the manifest | Each line would still be a commit under the file's lock, so eight mounts would wait about 7 ms. |

## What stands in the way

- **The round.** The targets need 0.5 ms, and the least measured is 0.55 ms on tmpfs and one core. Only fewer messages and threads for a commit, or
  write-behind, can change that.
- **A shared log** costs a handover of 2.3 ms for each line that does not belong to a burst. 1 ms needs a leader that orders appends in memory, and a way
  to restore that order after a failover.
- **A large writer** delays each change of its mount by its uploads, unless the order is limited to sessions. The remaining 11 ms were not broken down.
  The stream shares the disk and the mount's event loop.
