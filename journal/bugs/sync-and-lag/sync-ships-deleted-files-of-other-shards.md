# A `sync` ships deleted files that nothing rewrites (open)

Found by a model tester. Both symptoms come from the fix for `sync_within_rewrite_on_other_shard`. The first is its documented cost.

**Symptom.** After 96 MiB of scratch files were deleted in a directory of 5,000 entries, `sync` timed out after 70 s on a link of 5 Mbit/s. Before the fix it took 32 s.
A moved and deleted file that does not fit at the peer fills its disks, and saves there fail with `ENOSPC` for about 25 s.

**Cause.** `may_have_remote_rewrite` holds for most files of a split directory, even if that directory still exists. Such a version is skipped only once the site is out of space.

**Suggested fix.** For a file on the shard of its own name, assume a rewrite only if its directory was removed. Skip a version that exceeds the free space, and leave its gap.

**Tests.** The cases `sync_waits_for_scratch_file_of_large_directory` and `sync_fills_peer_with_deleted_file`.
