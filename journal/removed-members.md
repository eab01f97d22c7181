# Calls on a deleted member of a union

Three connected sites that repeated `mkdir -p`, a write and `rmdir -p` got `ENOENT` for a job's own path, 1 and 3 times in two
runs of about 730 jobs. A walk had resolved an ancestor to another site's member, whose `rmdir` was merged before the next
lookup. The rest of the path was in another member. A working directory or a descriptor on that member failed for good.

| Option | Result |
|---|---|
| `ESTALE`, so that the kernel walks again | The kernel repeats a call once, and not from above a working directory. It does nothing for the library |
| Resolve the deleted directory's last path again | After `rmdir d; mkdir d`, a process in the old `d` would be in the new one |
| Keep the member visible at this site | Sites would have different members, and a purge needs all to agree |
| A stored row for the successor | It is either purged with the member, too early for a working directory, or never |
| Each replica remembers the successor in memory, and the client repeats the call | Chosen. Nothing stored changes. A restart forgets it |

The client does not cache a successor, because a concurrent rename can revive the member elsewhere. A rename of one member
is not redirected: a node cannot tell a walk, which should stay at the name, from a working directory, which should follow.
