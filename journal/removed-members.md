# Calls on a deleted member of a union

Three connected sites that repeated `mkdir -p`, a write and `rmdir -p` got `ENOENT` for a job's own path, 1 and 3 times in two
runs of about 730 jobs. A walk had resolved an ancestor to another site's member, whose `rmdir` was merged before the next
lookup. The rest of the path was in another member. A working directory or a descriptor on that member failed for good.

| Option | Result |
|---|---|
| `ESTALE`, so that the kernel walks again | The kernel repeats a call once, and not from above a working directory. It does nothing for the library |
| Resolve the deleted directory's last path again | After `rmdir d; mkdir d`, a process in the old `d` would be in the new one |
| Keep the member visible at this site | Sites would have different members, and a purge needs all to agree |
| Each replica remembers the successor in memory, and the client repeats the call | Built first. A restart forgot it, so a rolling upgrade broke such working directories |
| The same from a row that the purge deletes | Too early for a working directory |
| The same from a row that stays until the shard has 100,000 newer ones | Chosen |

The client does not cache a successor, because a concurrent rename can revive the member elsewhere. A rename of one member
is not redirected: a node cannot tell a walk, which should stay at the name, from a working directory, which should follow.
A mount could answer the first miss in a directory that has just moved with `ESTALE`, but that uses up the kernel's one repetition.

## Inode numbers under a running tool

`chmod -R` and `rm -r` take the first `stat` of their operand before any `readdir`, usually from the kernel's cache, so the mount
cannot know who has seen the old number.

| Option | Result |
|---|---|
| Show everyone the old number for a while | Only moves the instant at which it changes |
| Keep it for every process that existed before | A process that compares sites after `sync` never sees them agree |
| Keep it for a thread in its first second | A test that starts a cluster and unites two directories is that young |
| Keep it for a process in its first 250 ms, and through a traversal that it starts then | Chosen. The age is read from `/proc` only while a directory has two numbers |

Six loops of `du`, `chmod -R` and `/bin/pwd` through 25 unions of their trees failed 13 times before, and in neither of two runs after.
