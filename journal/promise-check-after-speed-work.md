# The promises after the speed work

A model tester ran the [promise checker](../tests/promise-checker/README.md) eight times on a release build of `23b0413a`. It checked 956,956 cases in 308,367 records.
No run lost saved data, showed an invalid tree or failed to converge. Many calls missed a time limit on saturated processors, so these runs do not show that those limits hold.
Directed tests found two bugs, both older than the speed work. Both are fixed since, with the cases `failed_sync_commits_under_next_lock` and
`dropped_stores_fail_session_of_mount`.

## Runs

Each site began with three nodes and two mounts. Each run had 70 to 130 s of traffic, with partitions and cuts between sites. The rates of `bench metadata` are those offered; the size of its backlog was not recorded.

| Seed | Sites | Workloads | Faults | Cases |
|---|---|---|---|---|
| 101 | 2 | All | Node faults of many kinds, killed and paused mounts. It has no final trees (see below) | 133,097 |
| 102 | 3 | 16 | Killed, wiped and paused nodes, beside `bench metadata` at 1,000 calls a second and site | 151,898 |
| 103 | 2 | All | Lost quorums, restarts of a site, wipes, pauses, killed and paused mounts | 175,107 |
| 104 | 2 | All | Cut links, isolated nodes and split sites | 154,609 |
| 105 | 3 | 3 | Killed, wiped and paused nodes on links of 10 Mbit/s, then the loss and retirement of a site | 12,958 |
| 106 | 3 | 14 | Lost quorums, restarts, killed and paused mounts, beside 2,500 calls a second and site | 143,723 |
| 107 | 2 | 5 | Faults of one node or mount, under a light load | 92,097 |
| 108 | 2 | All | Lost quorums, killed and paused nodes and mounts, beside 1,500 calls a second and site | 93,467 |

Seed 101 ended with an error of the checker: a mount that it had paused was gone when it tried to resume it. Two schedules of mount faults overlapped in that run, and the logs show no panic.

## Promises

| Promise | Checked cases | Reported violations | Note |
|---|---|---|---|
| P1. Saved writes are durable | 32,968 | 0 |  |
| P1. Without a quorum, a write is refused and has no effect | 3,523 | 0 |  |
| Calls return only documented errors | 256,697 | 0 |  |
| P1. A refusal takes at most 15 s | 3,040 | 1 | A |
| P1. A repeated request takes effect once, and appends keep their order | 25,127 | 0 |  |
| P1. With one node down, no call fails, and a site recovers | 100,009 | 0 |  |
| P1. With one node down, writes resume within 2 s | 54,002 | 422 | B |
| P2. The lag is an upper bound, and `sync` covers the data | 15,171 | 0 |  |
| P2. Writes outside the lag survive the loss of their site | 1,527 | 0 |  |
| P3. Each client sees its own writes, and all in causal order | 51,981 | 0 |  |
| P3. A rename follows the output of its job | 576 | 2 | C |
| P3. Replacements are atomic, and versions are not mixed | 52,094 | 0 |  |
| P4. Sites converge within 30 s, and writes become visible in time | 521 | 0 |  |
| P5. Every tree is valid, also with split and united directories | 168,011 | 0 |  |
| P6. Clashes get the documented suffixes, and attributes merge | 5,950 | 0 |  |
| P7. No version is lost, and an edit beats a delete | 5,621 | 2 | F, G |
| P8. A partition does not delay local calls | 34,564 | 57 | B |
| P9. Calls are linearizable, and reads and mappings are current | 86,775 | 0 |  |
| P9. A reader of a log sees a prefix of it | 2,719 | 4 | D |
| P9. Writers of one site cause no conflict | 14 | 2 | C |
| P9. Locks exclude, and only an expired lease fences | 16,045 | 0 |  |
| P9. SQLite stays intact, and keeps its commits | 2,939 | 1 | E |
| A silent mount delays others only briefly | 20,301 | 26 | B |
| Snapshots, clones and tags | 10,328 | 0 |  |
| Filesets, quotas and `status` | 6,453 | 0 |  |

The notes explain each report from the history and the logs. Only G was reproduced on its own.

- **A.** An `open` failed after 18.4 s. A mount that used its file had been killed, and the site lost its quorum after 8 s of that wait. A call that waits for a delegation may take longer.
- **B.** All these calls returned their normal result. At most 11% of the processors' time was idle during any of them. The longest took 12.6 s, after a wipe beside `bench metadata`.
  Under the light load, 4 of 9,357 calls missed the 2 s, and took up to 2.7 s. No earlier build was run for comparison.
- **C.** Unlocks timed out in an outage of 32 s. All clients of the checker are one job, so their unsaved edits became conflict copies, as documented for a lost lock. Two outputs were then
  renamed while empty. The copies have their bytes.
- **D.** A reader saw an unsaved append of its own mount, which was killed half a second later. That append's `close` failed. The rule ignores faults that follow the read.
- **E.** A fenced mount failed a `read` with `EIO`, and SQLite reported "database disk image is malformed". Every final database was intact.
- **F.** A version was replaced by another site's rename, which can have seen it. The rule assumes that it was saved at `close`, but that call took 1 ms, so it was probably saved earlier.
- **G.** A mount was paused right after a write, another site deleted the file, and the leaders changed. The content returned as [`/recovered-INODE`](../docs/garbage-collection.md#open-files),
  where the rule does not look. The build before the speed work does the same.

Six searches for a linearization were abandoned. Permissions, upgrades, restores, added sites, hard mounts and five sites were not checked.

## Directed tests

| Subject | Test | Result |
|---|---|---|
| Edits under a lock, on full disks | Six variants of writes and stores, with an unlock, a close or an exit | They became conflict copies |
| The same, after a failed `fsync` | The writer unlocks, and keeps its descriptor | **Broken**: the edits are committed under the next holder's lock. 0.4.0 does that too |
| A lost lock | A job has edits of 12 files that a service also has open, in two runs | The edits became copies, and all 360 appends of the service were saved |
| A lost lock on a mapped file | The session that started the mount writes an unrelated file | **Broken**: that session gets `EIO`, and its edit becomes a conflict copy. New since 0.4.0 |
| Stores at an unlock | Three mounts update mapped counters under locks, beside SQLite in WAL mode | All 3,354 increments and 349 transactions were kept |
| SQLite while the disks fill | Rollback mode from three mounts, and WAL mode from one and from three | Four completed checks found no damage and no lost commit. In WAL mode, processes die of `SIGBUS`, as before the speed work |
| Zeros in segments, and cached small chunks | Four power losses of a whole site on ext4, emulated by copying its disk image. No sector was torn | All 6,150 saved files were right, and `fsck` passed |
| Reads of files whose only site is cut off | Three sites, with concurrent reads of a reachable site's files, and a heal | They failed within 21 s (29 s before). All other reads were right, and none that began after the heal failed |
