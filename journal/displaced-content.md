# Keeping what a remote change displaces

## Problem

`site retire` emptied files that every survivor had held in full. A site kept one inode's last complete version, and only from
the merge of a version with missing chunks. Most tools replace a file otherwise. A shell commits the truncation by itself,
so the "last complete version" was empty. `rsync`, editors and `mv` bring a new inode, and the old one was purged two
generations later. The simulator missed it: its lost site only overwrote in place, and nothing compared the result with the
old content.

## Options

Only the last one was built.

| Option | Why not |
|---|---|
| Merge an operation only when its data has arrived | On a saturated link, names would lag by hours. |
| Move the final cut back to the last complete one | Survivors have already merged, shown and built on the later operations. |
| Delay the purge of tombstones | It covers neither `mv f f.bak` nor a swapped directory. It also holds local deletions, and keeps dead files in the fetch queue. |
| Link the new inode to the old one at the origin | `rm f` and the later `create f` are unrelated calls, and a directory swap touches no file. |
| Log each displacement at the receiver, and match paths only when recovering | Chosen. |

A merge appends its displacements to a few packed rows per shard: one insert and one delete for up to 32 KiB, in place of two
rows for each version. It reads nothing more, so records with chunks now stay on the worker threads. All the matching runs in
the client, and only after a loss.

## When a displacement may go

Each simpler rule loses a file. The tests of the second to fifth fail when their rule is removed.

| Rule | Counterexample |
|---|---|
| When the origin's data is complete up to the operation | `rm f` is complete at once; the new `f` comes a moment later. Hence the 30 s. |
| When it is complete up to 30 s later | A second site renames the first site's file over `f`. So missing data of any origin holds everything later. |
| When all origins are | `f` is replaced every 20 s, and each new file is purged before it is fetched, so "complete" advances although the site holds none. A skip therefore restarts the 30 s. |
| The same, without exception | A full site cannot fetch, so it never frees what the other site deletes to make room. |
| The same, by timestamps only | An idle origin's timestamps stand still, and a clock can jump by an hour. The local clock covers both. |

On a saturated link skips never stop, so their extension is capped at an hour. The exact rule would check the present occupant of
each path before a release. That costs a lookup across shards for every remote deletion.

## Which content wins

A renamed file can have two candidates: its own last version, and the file that it replaced. For `rsync` the first is half a
temporary file; for `mv log log.1` it is the only copy of the log. Nothing tells them apart, so both are kept.

A commit in the middle of a write looks like an `fsync`. That seemed rare, and was first left as a limit. But a mount orders its
writes, so one unrelated `touch` commits the first 512 KiB of every `cp`, and that fragment replaced the old content. Recovery
now checks whether the next version shares chunks with the newest complete one, and then keeps the content from before the
rewrite too. Sizes and times decide only which gets the name. A flag in the operation would decide that exactly, but would
not cover `echo header > f; cat body >> f`.

Restoring by path can reveal a private file to whoever made its replacement. The old owner therefore returns with the content, and the
mode is the intersection of both. That first missed a readable file in a private directory that is swapped for a public one, or
from which the file is moved. Former directories are often purged by then, so such content returns with its owner's bits only.

## Files that move after the lost write

Recovery looked only at a file's present path. So `cp big t; mv t f` at the lost site and `mv f g` at a survivor left `g` empty.
The other survivors had recorded that rename, but with two sites nobody had.

| Option | Result |
|---|---|
| Read the former names from the inbox | The `Create` of an empty file is trimmed before its `Write` arrives, and a survivor's rename is not there |
| Log the location of every remote create | One more displacement for each create, at every site |
| Log every local rename and unlink | One more row for the commonest mutations |
| Log a local departure if it moves a directory, or concerns something that another site wrote and that is not released | Chosen. Recovery rebuilds each former path from the departures of the file and of its ancestors |

Using every former path is wrong: after `write t; mv t a; write t; mv t b`, a new `b` would get the content of `a`. That history
equals `write f; mv f f~; write f; mv f g` up to names, so no rule serves both. A survivor's move is undone in any case, which
gives the same tree as if retirement had come first. The writer's own move is undone only if the earlier file was deleted by then.

The first version assumed that a former parent can still be looked up. It is purged within seconds while only file data lags.

## Content that no path leads to

The documented gap of symbolic links was a small part of a kind: `gzip f`, `tar cf x d; rm -r d` and a log's `copytruncate` all
destroy complete content whose only successor is lost. It was retained, but nothing brought it back. Undoing those deletions in place would revive files that users
meant to delete, so retirement copies them to a private directory. It selects a version if the time of a lost write lies within its
lifetime. A selected version that is itself incomplete adds its own time.

The limit of 30 s for an absent path stays. The deletion then depended on nothing that is missing, and every site had shown its result.
