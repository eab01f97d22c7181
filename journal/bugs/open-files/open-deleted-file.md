# An open, deleted file blocked `site retire` and `sync`

Found by a model tester. A regression of the leases on open files.

**How it showed.** A process had a deleted file open whose last version never arrived. `site retire` failed until the process
closed it. So did `sync`, if a full origin had freed that version.

**Cause.** A site needs the versions of a deleted file until its purge, and a lease defers the purge.

**Fix.** Once only a lease defers it, a version that the origin no longer holds is skipped and leaves a gap, as after a purge.

**Cost.** None known. A write through such a handle after the retirement was not tested.

**Tests.** `open_deleted_file_blocks_retirement` and `open_deleted_file_blocks_sync`.
