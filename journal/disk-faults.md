# Torn sectors, failed syncs and bad sectors

## Problem

A review of the code against the contracts of the kernel and of devices found two ways to lose acknowledged data.

1. Log frames were padded to 512 bytes, and chunk records not at all. A device with physical sectors of 4 KiB rewrites a whole
   sector, so a power loss during one write could destroy the end of the previous, acknowledged one. One power loss hits all
   replicas of a site at the same position.
2. After a failed `fdatasync`, Linux keeps the pages in memory and marks them clean. A restarted process synchronized the file
   again, which succeeded, read those pages, and counted their records as durable. A repeated write of such a chunk was then
   acknowledged without any write.

The simulator could show neither. Its disk never damaged bytes outside a write, and it had no page cache.

## Reproduction

The simulated disk now destroys the first or the last 4 KiB sector of a torn write, each with a probability of a quarter. A failed
synchronization stores about half of the sectors, and keeps the rest readable until the next power loss.

The 221 other tests of the disks, the log and the chunk store still passed with that disk, because a second replica hides the damage.
Four new tests look at one disk at a time, or fail all three together. All four failed before the fix.

## Torn sectors

| Option | Verdict |
|---|---|
| Require devices with power-loss protection | A weaker promise, and a node cannot check it |
| Pad to the size that the device reports | Not built. Virtual disks and RAID controllers can report 512 bytes for larger sectors |
| Pad each write to 4 KiB | Chosen |

The padding is written, and not skipped. A file system can zero the rest of the last block when a later write extends the file, which
would rewrite the acknowledged sector after all.

An append wastes 2 KiB on average, like the last block of a file on a local file system. Chunks that are committed together share
that. A lightly loaded node fills its log up to eight times as fast, so it writes checkpoints sooner, and a follower that was down needs a
snapshot sooner. With aligned appends, no write mixes direct and buffered I/O any more.

Frames have a new version, because the reader must know the padding. Segments do not: recovery already searched for the next header.

## Failed syncs

| Option | Verdict |
|---|---|
| Drop the file's pages with `posix_fadvise` at a start | Not built. The call is only advice |
| Write the tail of the file again at a start | Not built. It would rewrite acknowledged sectors |
| Recover with `O_DIRECT` | Chosen |

All reads of the log are direct, not only those of recovery. Otherwise a leader could send a follower a frame that its own recovery had
rejected. On a file system without `O_DIRECT`, the node logs a warning, and the fault remains possible there.

## Bad sectors and full disks

- An unreadable sector counts as corrupt, so it no longer prevents a start.
- A failed append continues in a new segment. Before, every later append hit the same sector. A segment whose first append fails is removed.
- A repair on a full disk overwrites the record in place.

A prototype always repaired in place, which removed more code. But a record shares its first and last sector with its neighbours, so that would
bring the torn sector back. A repair therefore appends if it can, and otherwise writes only the sectors that differ. One risk remains: a power loss
during that write can destroy an intact neighbour in a sector that was already damaged. It affects one replica.

## A side effect

The new timing exposed an old bug. A replica kept the reports of its followers' full disks from an earlier term. When it led again, it refused writes
until the first heartbeat was answered.
