# Permissions

## The problem

Only nodes checked permissions, and FUSE sends no request for opening a FIFO, connecting to a socket, adding an `inotify`
watch or `fs.protected_hardlinks`. So every user could do those to any file. In the other direction, nodes knew only uid 0:
`CAP_DAC_OVERRIDE`, or the root of a rootless container, got nothing. And a client whose root is squashed could name any inode
by its number, which is a counter.

## The kernel checks too

| Option | Result |
|---|---|
| Deny the lookup of a private FIFO or socket | Not built. It breaks `stat`, and does nothing for `inotify`. |
| `default_permissions`, and nodes trust the mount | Not built. The kernel's owner can be outdated, and control commands bypass it. |
| `default_permissions`, and credentials with capabilities and id maps | Chosen |

Squashing removes id 0 from those maps. A host can claim any other uid anyway, so the remaining capabilities add no access.

`tests/posix/permissions.py` compares two mounts with ext4. It found that root's capabilities must be read as exactly as
anyone's, that clearing a set-id bit by `chown` needs the owner's rights, and that `chown(-1, -1)` clears those bits. Six seeds
of 4,500 calls then agreed.

**The owner.** `chmod`, `chown`, `utimensat` and the sticky bit use the kernel's `i_uid` without refreshing it. After another
mount's `chown`, a cached name would have the new owner refused. So a name is cached only under a lease on its inode's owner,
and a lookup no longer returns a directory's attributes from an earlier call. A recall does not say what will change, so any
recall of a file removes its dentry. A key of its own for the owner would avoid that, at twice the keys and one more lock for
each create; it was not built.

**The cost.** FUSE requests per call on a path of four directories and a file, counted with `strace`:

| Call | Before | After |
|---|---|---|
| `stat` after a pause of 2 s | 6 | 11 |
| `stat` in a loop, mode 755 | 0.02 | 0.03 |
| `stat` in a loop, mode 750, root trusted | 4.02 | 0.03 |
| `open` and `close` in a loop | 3.05 | 3.12 |
| Create and `close` in a loop | 4.17 | 5.42 |

The kernel drops a directory's attributes after each change in it, and the request by which it checks a permission equals
that of `stat`. So the reply needs exact times. For a split directory that reads every partition, unless the client holds
leases on all of them, which it now takes while it is busy. [Later changes](mount-requests.md#changing-directories) cut these requests.

## Inode tokens

| Option | Result |
|---|---|
| Check the ancestors on each call | Not built. The cost grows with depth, and a `chmod` would break descriptors. |
| Random inode numbers | Not built. Stored numbers stay guessable, and listings show numbers without search permission. |
| A table of handles on the nodes | Not built. It needs replication and expiry. |
| A MAC of the inode number in the reply to each lookup | Chosen |

A token is not bound to a user: a host can claim any uid, and descriptors pass between users. A call without one gets it by
a walk over the ancestors, so the client's table can be bounded, and programs that store inode numbers keep working. The
secret is a row of the topology shard, because nodes share no key. So a node that has just started serves squashed clients
only once that shard has a leader. Clients whose root is trusted need no tokens.
