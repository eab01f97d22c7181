# The order of unsaved writes and other changes

## Problem

Edits were saved at `close`, and names at once. With create, write, rename, close, 26% of the reads at a second mount and 40%
at a second site were incomplete. A process could also read an unsaved edit and save a result that overtook it.

## What to wait for

| Option | Verdict |
|---|---|
| The file that is renamed or linked | Misses marker files, results and unlocks. |
| The files of the calling process | Misses a shell's `mv`, and any two processes that signal each other. |
| Every file of the mount | Each create waits for a stream's uploads, and one file that cannot be saved stops all users. |
| Every file, except those that an unrelated writer is evidently still working on (chosen) | A writer that signals and waits is always ordered. One that keeps writing is ordered only for its own descendants and for those who can have read it. |

A stream is recognized by a write during the commit that another thread waits for, so it delays others once. The mount reads
`/proc` only for streams and stalled files.

## How to commit several files

If a program writes two files in turn, each has edits that depend on the other's, so no order of two commits is right.
Committing before each switch would cost a log write for each `write`. The files are flushed at one instant and committed in
one transaction. If its outcome is unknown, each file keeps a reference to the one call, and the first to need it asks again.

## Mistakes found while testing

- A file whose writer waits in `close` is skipped. The background commit of `RELEASE` looked the same, although the process
  that stored to the mapping has gone on or exited. Those commits are never skipped now.
- A file whose failure had been reported stayed exempt after further writes.

## Cost

Calls that nodes served, on one site with one mount, from `pandofs_call_duration_seconds`. One run each, on a shared machine,
so no times are given. A small file is a create, a write of 500 bytes and a close.

| Workload | Mutations before | After | Reads before | After |
|---|---|---|---|---|
| One process, 300 small files | 602 | 602 | 35 | 36 |
| 16 processes, 100 small files each | 3,217 | 2,558 | 191 | 364 |
| 300 small files beside a stream of 750 MiB | 616 | 617 | 45 | 68 |
| 1,000 small files beside 32 logs with a line every 300 ms or more | 2,066 | 2,186 | 156 | 177 |
| The same with a line every 20 to 32 ms | 2,066 | 2,901 | 132 | 258 |
| 200 open files with unsaved edits, then 300 small files | 1,002 | 803 | 230 | 225 |
| `rsync -a` of this repository's crates, which opens with `O_RDWR` | 5,075 | 5,076 | 283 | 2,092 |
| 200 SQLite commits, rollback journal | 3,022 | 3,021 | 426 | 868 |
| 200 SQLite commits, WAL | 1,462 | 1,869 | 31 | 68 |

A log is committed for others until one of its writes falls into such a commit. The additional reads are mostly
[claims](page-coherence.md#mappings).
SQLite in WAL mode pays most: each unlock writes back and commits its index. Both were [reduced later](small-files.md).
