# `rm -r` on full metadata disks stopped the site

- **Found by** a model tester.
- **Symptom.** One shard had 1.1 GB of small files, and its disks 250 MiB left. `rm -r` timed out after 150 s, and no shard had a leader from then on.
- **Cause.** Only a merge frees deleted rows, and it first writes all that remain. That took up to four times the fixed reserve. Each attempt filled the disk and failed,
  and the family got no other merge meanwhile.
- **Fix and cost.** See [free space for merges](../../merge-space.md).
- **Tests.** `storage/tests/lsm_space.rs`, those of `consensus/disk_space.rs`, and `tests/cases/deletions_use_up_reserve.py`.
