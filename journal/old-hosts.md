# Old kernels, old C libraries and 32-bit programs

## Failed revalidations

In Linux 5.10 and 6.1, `fuse_dentry_revalidate` invalidates a dentry after any error but `ENOMEM` and `EINTR`. One denied
`stat` broke another user's `getcwd` and detached a bind mount. Linux 7.3 keeps the dentry.

With [`default_permissions`](permissions.md), most denials and outages end a call at the parent's attributes. Two cases remain.

| Case | Chosen | Rejected |
|---|---|---|
| A node denies what the kernel allows, as for a squashed root | The lookup succeeds without timeouts, and the `getattr` that must follow gets `EACCES`. | `ENOMEM`: users expect `EACCES`. |
| The site fails between the permission check and the lookup | `ENOMEM` | Deferring `EIO` likewise: `mkdir` sends no further request, and would report a name that may be gone. `EINTR`: programs repeat it without end. |

A recall used to remove the dentry of a directory, with the same effects. Uniting a directory recalls its name and leaves it
in place, so `getcwd` failed inside it. Such a name is now [expired instead](mount-requests.md#recalls).

## Without `/proc/TID/syscall`

The mount read that file to keep `mkdir` and `rename` away from a splice of a moved directory, which can fail with `ESTALE`.
On Linux 4.18 the read waits for a lock that `execve` holds while it waits for the mount.

| Option | Result |
|---|---|
| Never splice | Not built. `getcwd` would never follow another mount's move. |
| Reply with an alias, fail the next `getattr` with `ESTALE`, and splice in the repetition | Not built. It uses up the one repetition of `open`. |
| Splice unless another thread is using one of the two locks that the splice needs | Built. The history checker then found a `rename` with `ESTALE`. |
| And unless the thread has just walked through the directory | Built. It then found a `mkdir`, probably beside a thread that renames less often than every 50 ms. |
| And a thread that has renamed counts for 5 s, while it exists | Built. Seven runs of 7 minutes found two more, below. |
| And that thread counts for 60 s, and nothing is spliced after the mount's own `ESTALE` | Built. A race with a thread's first `rename` remained, and one of six history runs of 30 minutes found it. |
| The mount's own thread splices, under a temporary name, while the user's lookup waits | Chosen, in place of all of those guesses |

In one of those two, a `mkdir` followed an outage of 7 s, in which other threads had waited inside their renames. In the other, a
`rename` used its one repetition because its target was replaced, and then had to splice the replacement.

The first `rename` named the moved directory both by a descriptor and by its new name. The permission check of its second attempt
looked like the request that confirms a splice.

Each guess tried to predict a `trylock` in the kernel. The way out is that a splice within one parent takes no lock, and that a failure
of the mount's own lookup harms nobody. If the user's call holds the new parent's lock, the mount's thread blocks, which
`/proc/TID/status` shows, and the user gets an alias after 3 ms. That thread has its own descriptor table: otherwise a killed mount could
not close `/dev/fuse` while the thread waits for one of its own requests.

The second cause had nothing to do with splices: a `rename` whose target was replaced during both attempts. The second attempt now finds an
alias, which the kernel may mark as deleted, and so needs no expected inode. Directed tests reproduce both within seconds on the earlier build.

## The mount's own FUSE decoder

`crates/fuse/src/wire` has one layout for each message and ignores the kernel's protocol minor. It was compared with `linux/fuse.h` of 7.38
and that file's list of changes since 7.27, which is Linux 4.18. Besides `INIT`, which `fuser` still handles, requests have grown only under flags
that the mount does not set: `FUSE_SETXATTR_EXT` and `FUSE_SECURITY_CTX`. No mismatch was found.

A release build ran under `scripts/test-old-kernel`, on a host with a load average of 50 to 100.

| Kernel | Check | Result |
|---|---|---|
| 5.10.223 and 6.1.176 | `permissions`, `lookups` and `fsx`, each with `fsck` | Passed |
| 6.1.176 | `pjdfstest` | Passed |
| 5.10.223 | `experiments`, with `RACE_SECONDS=1` and so a timeout of 44 s | 39 of 42 passed. `copy_after_close`, `idle_watchers` and `sqlite` timed out. |
| 5.10.223 | Those three, with the default timeout of 60 s | `copy_after_close` timed out again. A build from before the decoder had the same three results. |
| 4.19 | None | The Debian mirror no longer has `buster`. |

Negative dentries need Linux 6.2, so neither kernel had any. The [check of `/proc/TID/stack`](path-walks.md) is enabled on both, but nothing counted
whether it recognizes their stacks.

## glibc 2.28

| Option | Result |
|---|---|
| Build in a RHEL 8 container | Not built. It needs a container runtime. |
| musl | Not built. It would replace the C library under which everything was measured. |
| `cargo-zigbuild`, which links against the symbol versions of a chosen glibc | Chosen. The binary starts with the loader and libraries of glibc 2.28. |

`dpkg-shlibdeps` still demanded 2.34 for that binary, so the package takes the version from its symbols.

## `inode32`

A table that hands out unique 32-bit numbers would grow with each file seen, and differ between mounts. So the number is the
low half plus a hash of the high half, and can collide, as with NFS's `enable_ino64=0`. A directory offset cut to 31 bits would
collide about 60 times in 500,000 entries, so each handle numbers its offsets instead.

`fuser` sends one value as both node id and inode number. Where they differ, the reply to a lookup has no attribute timeout,
and one `getattr` follows.
