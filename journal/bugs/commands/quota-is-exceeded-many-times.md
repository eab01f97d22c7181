# One job exceeded a quota many times over

**Found by** model testers, with `open_files_overshoot_quota`, `truncated_files_bypass_quota`, `clone_overshoots_quota` and `unlinked_file_bypasses_quota`.

**Symptom.** 100 open logs saved 100 MB under a quota of 10 MiB. One `clone` gave 6,300 GiB under 1 TiB. An unlinked file had no limit.

**Causes.** Each open file had a size up to which it did not ask. That never expired, survived a truncation, and ignored the other files. On the
node, simultaneous calls each compared their growth with the whole room. No quota applied to a deleted file.

**Fix.**

- An allowance is a growth, and expires after 0.5 s. The growth of all files of a mount counts against each allowance, so they cannot add up.
  Reserving each allowance on the node was rejected: a job that creates many small files would reserve all the room, and then ask for each write.
- A call beyond the share of its event loop reads the counters under a lock on all shards. Subtracting the admitted calls would miss those of
  other event loops, and running a clone one batch at a time would slow it far from its quota too. Requesting the locks of all shards at once
  made 16 calls restart each other for 1.5 to 12 s. With a queue on the first shard, they took 0.09 to 0.15 s (debug build, busy machine).
- The room limits the whole size of a deleted file, and a mount adds its other unlinked files to the usage. A counter on the nodes would need a
  record of every private file, and its removal after the loss of a mount.
- An edit that adds over 64 MiB is saved at once, so that other mounts see it.

**Cost.** Under a quota, a file that grows asks at least twice a second, and creations near the limit run one after another. 32 jobs that filled a quota of
600 files took 3.7 and 3.9 s in place of 0.7 and 0.9 s, and created 600 in place of 612 and 618 (debug build, busy machine).
Other mounts and `usage` do not see an unlinked file.

**Test.** The four cases, `quota_bounds_files_of_one_job`, and the bounds in `admin/tests/cluster/interrupted_copies.rs`.
