# The calls that a mount makes on itself

## Problem

The rules of `crates/vfs/src/lib.rs` need the inode lock, the kernel's size of a file, and a wait for write-backs. FUSE has no notification
for those, so the mount opens its own files in a hidden directory, and makes system calls on these *control descriptors*.
`crates/fuse/src/self_calls/` does that.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| How to reach the hidden directory | Root keeps a detached copy from `open_tree`, until the mount has left the mount table and has no open file. Other users walk the path each time. | An ordinary descriptor makes `umount` fail. A path alone fails after `umount --lazy`. |
| How a control thread wakes the event loop | Its own descriptor table keeps the `eventfd`, and lacks the FUSE device. | With the device in it, a thread that waits for a request would outlast `SIGKILL`. Polling adds a millisecond to each call. |
| How the reply to `lseek` finds its waiter | The offset is a serial number. | The prototype kept a channel for each thread. |
| A mode that denies reading to an unprivileged mount | Try `O_WRONLY`, and then `O_PATH`, which allow fewer calls. | Showing the kernel another mode makes it apply a size too, which can wait for a locked page. |
| A node without a control descriptor | After a lazy unmount, new handles are direct from Linux 6.6. A node with cached handles is retired when another mount shortens its file. | Retiring it at each recall of a mapping too. A write-back that the recall misses is an edit without a delegation, which the epoch already handles. |

## Results

With a debug build on a busy machine, all checks of `scripts/test-posix` pass on Linux 7.3. On emulated 5.10, fsx and 39 of 42 experiments passed, in one run before rule K17.

| Experiment that failed on 5.10 | State |
|---|---|
| `copy_after_close`, `killed_mount_ends` | No result after 52 s. A commit took 26 ms or more, and the nodes lost connections for lack of processor time. They were not repeated on an idle machine. |
| `unprivileged_lazy_unmount` | It expected a direct handle, which that kernel cannot map. It now accepts `EIO` there, and was not repeated. |

The other seven experiments with the mount of an ordinary user passed there. None has run on a later kernel, so no test has run the direct handles after a lazy unmount.

After the second form of K17, fsx and 39 of 42 experiments passed on 5.10, with a debug build on a host with a load average of 40 to 130. The final check that the cluster is healthy failed there. The other three were repeated with a release build.

| Experiment | First run | Beside a compilation | At a load average of 25 |
|---|---|---|---|
| `seek_end` | Timeout | `EIO` from a retired node, after the mount had reached no server for 20 s | Passed |
| `copy_after_close` | Timeout | Timeout | Passed |
| `killed_mount_ends` | The killed mount did not exit within 20 s | Timeout | Passed |

An invalidation is a `write` on the FUSE device. One that waits for a page while the mount gets `SIGKILL` keeps the device open, which probably explains that first run.
Since then, the watchdog aborts the connection if it finds the mount's main thread to be a zombie. It is not known whether the one passing run needed that.

## Open points

- `evicted_mapping` once found its resumed mount disconnected (`ENOTCONN`), in 1 of 8 early runs. The log was not kept, and the cause is unknown.
  It did not recur in 90 runs, 30 at a time, or in 32 runs of `random_calls_beside_eviction`. A failed experiment prints the exit status and the log of each mount.
- With `--no-cache`, or if `/sys/fs/fuse/connections` is not mounted, nothing aborts the connection of a killed mount. It can then wait until `umount --force`.
- The control descriptor of an unprivileged mount can make `umount` fail until the release of the last handle.
