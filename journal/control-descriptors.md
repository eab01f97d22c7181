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

## Results

On Linux 7.3, with a debug build and `PANDOFS_OPEN_FILES=delegations`, the six default checks of `scripts/test-posix` passed once.
Of the first 30 experiments of `scripts/test-posix experiments`, version 0.3.0 failed 9, and delegations failed only `new_owner`.
A second run, beside the other checks, also had the first two failures below.

## Open points

- `evicted_mapping` once found its resumed mount disconnected (`ENOTCONN`), in 1 of 8 runs. The log was not kept, and the cause is unknown.
  A failed experiment now prints the logs of its mounts.
- `zeros_beside_appender` had zeros in 1 of 16,035 reads. It can be the known window of K9, in which a reader is preempted between
  taking a page and reading the size. That was not shown.
- An invalidation is a `write` on the FUSE device. By the kernel's source, one that waits for a page while the mount gets `SIGKILL` keeps the device
  open, and so waits until `umount --force`. `killed_mount_ends` tries to cause that, and has not. A child process that writes
  the connection's `abort` file when the mount dies would end the wait.
- No unprivileged mount has been run with delegations. Its control descriptor can make `umount` fail until the release of the last handle.
- The experiments join the default checks when delegations become the default. Each `is_legacy()` block of `crates/fuse` then goes, with the
  modules that only those blocks use.
