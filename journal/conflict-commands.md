# Listing and resolving conflicts

Engineers have a mount and no cluster credentials, so `conflicts` and `sync` must go through the mount, as them.
These choices were reasoned, not measured.

## Reaching the mount

| Option | Verdict |
|---|---|
| A virtual extended attribute | The arguments must fit a 255-byte name, which a cursor does not, and a 64 KiB value has no handle to keep the rest on. |
| A virtual file | Takes a name from users, in every directory. |
| A socket | Needs its own authentication, and a rule for finding it from a path. |
| An `ioctl` on an open directory | Chosen. The kernel supplies the credentials and holds no inode lock, and the reply lives as long as the handle. It costs one `unsafe` call. |

## Discarded moves

A lost rename leaves no trace in the entries, and collection removes it and a popped placement from the records. An
index derived from the records would vanish with them. So each merge appends what it discards to a ring of 16,384 rows
per shard. A ring needs no expiry job, and a merge that discards nothing does not touch it. A table keyed by a hash of
the inode was rejected, because collisions would drop reports long before it was full. The price is that the log is not
a function of the set of operations: a site can log a move that was popped only between two merges. An entry is shown
only while the object is still where that merge left it, which hides most of these.

Concurrency needed no new field. A rename removes the link placements or directory tokens that it has seen, so two
that remain are concurrent.

## Who

Operations carry a site and a time, but no user. The list gives the object's owner, which is wrong for a file that a
group shares. A user id in every placement and version would fix that, and was not built.

## Resolving

Resolution is renames and unlinks by the command, not a call in the nodes. Permissions, pins and races with other sites
then need no new rule, and a large merge holds no long transaction. The price: the comparison of two equal files and
the unlink of one are not atomic, and a differing file that a merge moves gets a literal suffix, which is not listed.
Moving the files of a private directory into a public one would expose them, so that is refused.
