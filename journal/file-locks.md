# File locks, signals and untrusted clients

## Problem

`flock` and `fcntl` locks must hold across the mounts of a site and survive elections. A dead client must not keep them,
and a client that only seemed dead must not write afterwards. No clock can tell those two apart.

## Decisions

Only the chosen options were built, so the table gives reasons rather than measurements.

| Question | Options | Choice |
|---|---|---|
| Where locks live | In the leader's memory, reclaimed in a grace period after each election, as in NFS; a row beside the file's record | A row. A grace period stalls all locking after each election, and its safety depends on time. The row costs one Raft entry for each change. |
| What a request says | One range operation; the client's whole set for the file | The whole set. Splitting and joining ranges stays in the client, and a node only tests for overlap. The cost is linear in the set, hence the limit of 1,024 ranges. |
| Leases | An expiry time in the row; the time of the last renewal in the leader's memory | Memory. A renewal is a read, no two clocks are compared, and an outage of the site expires nothing. |
| When an expired holder goes | By a sweep; when a request conflicts with it | On conflict. A paused client whose lock nobody needed loses nothing. The row of a dead client stays until the file is locked again. |
| Fencing | A counter for each file; a random holder id that each commit names | The id. The commit already locks the file, so the check is one more row, and nothing remains after the last release. |
| Waiting | A queue at the leader; polling with reads | Polling. A queue is fair, but must be rebuilt after each election. |
| Writing back mapped pages at a release | Invalidate the inode; require `msync` | `msync`. An invalidation can make the kernel ignore a concurrent `getattr` (see `open-files.md`), which would shorten another process's read. |

A release whose commit has an unknown outcome keeps its locks and repeats the commit. Releasing first is unsafe if the
holder has other locks on the file: its id is still valid, so the delayed commit could land inside another client's lock.

The kernel sends no unlock for an open file description lock when its file is closed. Each handle therefore remembers the
owners that locked through it. Read-only handles lost `FOPEN_NOFLUSH`, since closing any descriptor releases `fcntl` locks.

## Measurements

One site of three nodes and two mounts, release build, on a shared 32-core machine with a load average near 50.

| | |
|---|---|
| `fcntl` lock and unlock, median of 200 | 2.3 ms |
| `fchmod`, for comparison | 1.3 ms |
| Until a waiter has the lock of a mount stopped with SIGSTOP | 15.2 s |

After SIGCONT, that mount's `fsync`, `read` and `close` failed with `EIO`, and the file held only the waiter's bytes.

## Signals

FUSE reports every signal. Answering each with `EINTR` would let a `SIGCHLD` during an election fail a `stat` in `make`.
So only a wait for a lock ends for any signal; for other requests the mount reads the caller's pending signals from `/proc`.

## Failures found

- **Two equal renames both succeeded**, in 36 of 220 races of the history checker. The kernel looks up both names, finds one
  inode if the other rename committed in between, and returns without a request. The second lookup now fails with `ESTALE`.
  It must not do so outside a rename, where the kernel's one retry would fail too, hence the look at `/proc/PID/syscall`.
  The first fix still failed 7 of 12 runs of 200 races on two busy cores. Waiting while that file says `running` left 3 of
  12. The rest came from the kernel's second request for the target, which displaced the remembered source. With the
  source kept across that request, 12 of 12 runs passed.
- **A client's wall clock entered the hybrid clock** through the start time of its requests, so one host with a wrong date
  moved the clocks of all sites. Capping the observed timestamp would break the causal order of an honest client that has
  talked to a fast node. A node therefore refuses such a request until it has learned the timestamp from a peer.
- **The first fuzzer mostly tested the decoder**: 1,541 of 6,000 mutated requests were served. It now prefers mutations that
  decode. 100 seeds of 6,000 requests then crashed no node and left `fsck` clean.
- **One fsx process cannot run a million operations.** It started at 410 operations a second, and after 28 minutes had
  spent 15 of them in the kernel. fsx 0.3.2 never unmaps a mapped read, so its list of mappings grows without bound.
- **Two of three nodes crashed under 40 fsx processes**, because two checkpoints of the chunk index overlapped. No check
  noticed the first crash for three minutes, so the scripts now also require a healthy cluster at the end.
- **40 pjdfstest cases failed with `ENAMETOOLONG`**, on ext4 too: the test directory's path left no room in `sun_path`.

After the fix of the checkpoints, 40 fsx processes ran 25,000 operations each in 343 s without an error.
