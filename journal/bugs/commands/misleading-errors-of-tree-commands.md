# Misleading errors, and a stale list of snapshots

**Found by** a model tester, with `merge_of_clashing_filesets_fails`, `snapshot_path_is_reported_as_foreign` and `rewound_snapshot_list_is_stale`.

**Symptom.** A merge across filesets gave `EXDEV` for each entry. A path in a snapshot was said to be on no mount. `rewinddir` on `.snapshot` repeated the old
list.

**Cause.** The first two errors were passed on as they were. The list was read only by `opendir`.

**Fix.** The merge refuses once, and names the cause and a remedy. `sync` uses a live ancestor, and the other commands say that the path is in a snapshot. Each
read from offset 0 lists the snapshots.

**Cost.** None.

**Test.** The cases.
