# Clones and restorations differed from `cp -a`

**Found by** a model tester, with `restore_and_clone_clear_set_group_id`, `clone_ignores_trailing_dot`, `clone_of_split_directory_has_old_mtime` and
`complete_restore_reports_failure`.

**Symptom.** Directories lost their set-group-ID bit, `SOURCE/.` was taken as `SOURCE`, a split directory got an old mtime, and a complete restoration exited
with status 1.

**Cause.** The bit was cleared whenever the owner could not be set. The standard library drops a final `.`. The mtime was that of one partition. Only the owner
may set an mtime.

**Fix.** A directory keeps the bit with its group. `SOURCE/.` fills the target. The partitions are combined. The owner and mtime of a directory are skipped if
the user may not set them.

**Cost.** One more call for each split directory.

**Test.** The cases, and `clone_of_random_tree_equals_cp`.
