# Named snapshots

## Problem

A tree that one site deletes must be restorable at another. If that site pinned its state on receiving the snapshot, one cut could hold both
the snapshot and the deletion that followed it.

## Decisions

- A creation travels in a merge record, and **the cut ends at its timestamp for all origins**. Ending only the creator's part would admit a
  third site's later deletion. Limiting the cut before it is causally closed could stall all origins behind one that is cut off, so the limit
  applies only to a cut that already has the creation.
- **Access needs the old and the latest mode, and the old modes of all former ancestors.** Without the last, moving an emptied
  directory out of a private tree would reveal its former files.
- **The kernel caches no name below `.snapshot`**, because a cached name would skip the check of the latest mode. Each path component
  costs two calls.
- **`restore` runs in the mount and creates files from manifests in batches.** A loop of system calls would copy the data.
- **Scheduled snapshots expire by count and not by age**, so an outage or a step of the clock does not delete them all.

No alternative was built, so there are no comparative numbers.

## Open points

- A site can skip a version that only its snapshot needs. Each snapshot row stores the merged positions, which the fetcher should treat like
  those of a pending recovery point. `is_complete` can then be reported.
- `exclusive_bytes` needs accounting in the collector.
- Scheduled snapshots are deleted for space at rounds of collection, and not before a refused write. No test covers that deletion.
- Any user can use up the 255 manual snapshots, and `restore` over an existing target then fails.
- The simulator checks history rows, but creates no named snapshots. No test reads a union in a snapshot.
