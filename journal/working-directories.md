# Working directories that another mount moves or removes

## Problem

`getcwd` kept the old path after another mount's move, until a process looked up the new one (`getcwd_misses_move`). A removed working
directory showed the attributes that its mount had last seen, because nothing leased its record (`removed_working_directory_shows_old_mode`).
The kernel answers `getcwd` without a request, no notification moves a dentry, and FUSE does not tell which directories are in use.

## Options

| Option | Result |
|---|---|
| Send each mount every move of its site, and look up those that its kernel has cached | Not built. At 10,000 moves a second and 1,000 mounts, the topology leader would send 80 MB/s. A mount can move five dentries a second, and would spend those on directories that nobody uses. |
| Make a rename wait for every mount that has the directory | Not built. It is the only exact rule, but a mount would have to keep a lease for each idle shell, and a stopped one would delay the rename. |
| Lease every directory that the kernel has cached | Not built. Tombstones would stay for as long as any mount has free memory. |
| Ask for the path of each working directory periodically | Not built. `GetPath` reads every shard. |
| Find the working directories in `/proc`, and poll a stamp of each and of its ancestors | Chosen. Both cases pass, and so does `getcwd_follows_moved_ancestor`. |

## Design

- `name_to_handle_at` on `/proc/PID/cwd` gives the node id without a request, even if the dentry is outdated. The mount scans only after a request,
  or after a known process has left. So an unused mount costs nothing, and a busy one at most 1% of a processor.
- One call returns the stamps from the memory of the topology leader. A mount asks for at most 50 stamps a second. A long poll would have
  saved only about half of the calls, because an attempt times out after 1 s.
- After a new stamp, the mount checks the old location. If that is wrong, a thread of the mount looks up the new path. Its requests run with the credentials
  of the process, because a squashed root cannot pass private directories.

## Limits

`getcwd` is right about 0.4 s after the move, not directly after it. The mount misses a process that `/proc` does not show, one that reaches the
mount by a path that the mount's own namespace lacks, and one that may not search the new path. It does not see `O_PATH` descriptors. For those, `fstat`
first returned the last attributes after a purge. They could lack a later change, so it now fails with `ESTALE`.
The same rule for FIFOs failed `descriptor_calls_miss_their_file`, in which `fchmod` of an open one must work. The kernel sends no request when it opens
a FIFO, so the mount cannot lease the record, and a FIFO keeps its last attributes.
