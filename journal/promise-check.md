# Checking the promises on real processes

## Problem

The simulator and the crate tests were written with the implementation, and the simulator has no kernel. The promises
needed a check that knows only the design's promises, the user docs and the command line, and that uses real mounts.
`crates/history` was written without reading any other crate's source.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Linearizability | A search such as Porcupine's; exact rules for special workloads | Exact rules. Single-writer registers, unique appended records and a counter in a file name reveal their own order, so no search is needed, even with many unknown outcomes. The search was not tried. |
| Which edits were concurrent? | Reconstruct version vectors; make every edit an append | Appends. Every acknowledged record must then be in some version, whatever was concurrent. |
| Did a delete see an edit? | Unknowable from outside in general | Count only edits that started after the `unlink` had returned. The WAN delay makes these common. |
| Validity of a changing tree | One walk; two equal walks | Two equal walks, with a new name for every move. One walk can miss a directory that moves. |
| Who runs `status` and `dev`? | The recorder; another process | Another process. A child closes inherited descriptors, and each `close` would commit a half-written file. |

## Runs

One 32-core machine, at a load average of 65 to 100 from other builds. Two mounts per site.

| Run | Sites | Seconds | Step, ms | Node faults | Double renames | Reads that contradict the lag | Pauses with a write over 2 s | Longest write in other one-node faults |
|---|---|---|---|---|---|---|---|---|
| 1 | 5 | 100 | 200 | 23 | 36 | 0 | 2 of 2 | 1.03 s |
| 2, with 1% loss and one recorder per mount | 3 | 200 | 30 | 31 | 169 | 38 | 5 of 5 | 1.28 s |
| 3 | 5 | 330 | 60 | 87 | 299 | 31 | 8 of 14 | 1.29 s |
| 4, after the fixes | 5 | 210 | 60 | 55 | 0 | 0 | 2 of 9 | 1.49 s |

No run lost a write or a version, broke causal order, showed an invalid tree or failed to converge. The slowest refusal
took 12.2 s.

Two longer runs used `bc6da08` with an equivalent of the rename fix `b45fce1`, and found no violation:

| Run | Faults | Result |
|---|---|---|
| 30 minutes, five sites on an idle 8-core machine | 164 kills, 84 pauses, 91 wipes, 92 rollbacks, 75 losses of quorum, and partitions | Every check had cases. With one node down, the longest write took 1.17 s. |
| 8 minutes on 20 machines, default round trips, 1% loss between sites | 16 power losses of one node, 3 of all nodes, 5 partitions | The four checks that need a fault log had no case. |

## After the rewrite of the engine, and with caches

A mount does not cache a value for 1 to 2 s after its recall, and the first workloads change their files several times a
second. So they could say little about caches. Flags were added: values that rest for 3 s, change once, and are polled all the
time. Only the first poll that finds a flag set and the last that finds it unset are logged, which keeps the history small.
The new rules were shown to fail on written histories, but not on a mount with a planted bug.

| Commit | Run | Result |
|---|---|---|
| `3aa1f92` | 6 minutes on a busy 32-core machine | Two renames took 18.4 and 19.3 s in a loss of quorum, which `5c50a03` fixes. An observer died of the SIGHUP that a stopped process gets when the shell that started the run exits, which is no fault of the product. |
| `5c50a03` | Twice 6 minutes on 8 cores, steps of 80 ms | No violation. Longest write with one node down 1.33 s, and with a paused mount 0.54 s. Slowest refusal 13.0 s. |
| `5c50a03` | 30 minutes on 8 cores: 166 kills, 91 pauses, 97 wipes, 77 rollbacks, 78 losses of quorum, pauses of mounts, and partitions | **One violation of `conflict-suffixes`** in 2,995 cases, described below, and no other. Longest write with one node down 1.17 s, and with a paused mount 0.68 s. Slowest refusal 13.9 s. |
| `5c50a03` | 8 minutes on 21 machines with 1% loss between sites and a write buffer of 1 MiB: 19 power losses of one node, 5 of all nodes, 3 partitions | No violation. Longest write with one node down 1.27 s. |
| `2ef4fd2` | 5 minutes likewise: 6 power losses of one node, 6 of all nodes, 5 partitions | No violation |
| `2ef4fd2` | 12 minutes on 8 cores, steps of 100 ms | No violation |
| `ad25d0e` | 3 minutes on 8 cores, steps of 80 ms | No violation |

In that violation, two mounts of one site appended to a file while another site's delete arrived. Each recreated the file
with its own record, so nothing was lost, and the second got a suffix with the ID of the deleted file. The rule was left as it
is, and the product [was fixed](open-files.md#one-revival-per-site).

The fault log of the runs on separate machines was derived from the nodes' lifetimes, with a clock tolerance of 50 ms. They
therefore say nothing about `node-recovery`, `partition-latency` or `lease-delay`. Their last walks started 15 s after the
last write, and ended after up to 65 s.

A script on `3aa1f92` covered, once, what the flags do not: another user's access after `chmod` or `chown` of an ancestor,
extended attributes, symlinks, a 3 MB file and a split directory, on the same mount, another mount and another site. None of
the 45 values was stale. A killed mount and a paused one each delayed the first write by 0.23 s, and the next by 0.02 s.

## After the changes of merges, directory calls, event loops and revival

Each of P1 to P9 had a check, but two changed areas had hardly a case. Two writers of a remotely deleted file had met once
in 30 minutes. No workload called `rmdir` or replaced a directory, and no rule looked at the results of directory moves.
So two workloads were added, which give about 200 revivals and 450 directory races inside a site in 4 minutes. The calls of
such a race do not reveal their order, but there are only ten, so `directory-order` searches all orders on a model. The calls
name their parents by handles, because a local disk does not resolve a path atomically with its call either.

These runs had five sites, 4 minutes and steps of 100 ms, on a 32-core machine at a load average of 50 to 160. Each met all
time limits.

| Commit | Event loops | Result |
|---|---|---|
| `43a957b` | 1 | **A live directory stayed empty on one mount**, so 5 of 15 final trees differed. `mkdir` returned `ESTALE` 6 times. 11 of 471 races had no valid order. |
| `72f4361` | 3 | The same two defects: 3 trees, 1 `ESTALE`, 6 of 425 races |
| `c7c023a` | 1 | Equal trees and no `ESTALE`. In 3 of 449 races, an open handle of that directory still failed with `ENOENT`. |
| `29b8fa8` | 1 | No violation |

The first defect needs no fault. One mount renames a directory onto an empty one, which another mount moves away at that
instant. Both calls succeed, correctly, and the first kernel marks the directory that it had looked up as removed. `fsck`
was clean throughout, so only a check through real mounts could find it.

The *dense* runs below had no faults, three mounts per site, two event loops, and six copies of only the directory workload.

| Commit | Run | Result |
|---|---|---|
| `29b8fa8` | Dense, 1,166 races | **`rmdir` returned `ESTALE`** twice, while other mounts removed, created and removed its name. |
| `51b55e4` | Dense, 1,165 races | No violation |
| `51b55e4` | Simulator seeds 0 to 99,999 | **Seeds 31542 and 50443 failed**: a shard had no reachable leader 30 s after the last repair. |
| `51b55e4` | 400 s on 26 machines with three event loops, default round trips, 1% loss between sites and a write buffer of 1 MiB: 13 power losses of one node, 5 of all nodes, 4 partitions | `conflict-suffixes` reported two names of one file, described below, and no other check reported anything. Longest write with one node down 1.09 s. Slowest refusal 12.2 s. The last walks started after 15 s, and ended after up to 86 s. |
| `51b55e4` | 30 minutes on the shared 32-core machine: 175 kills, 82 pauses, 89 wipes, 75 rollbacks, 82 losses of quorum, 677 pauses of mounts, 86 partitions and cuts | No safety violation, in 3,137 directory races and 1,567 revivals among others. **`failover-time` failed in 5 of 421 cases, with up to 3.9 s, and `lease-delay` in 4 of 333, with up to 4.3 s.** Slowest refusal 13.3 s. |

All nine slow writes fell within the same 12 s, at all five sites. Sites without a node fault were as slow then, and
`dev node pause` took 0.8 s instead of 22 ms. A stall of the machine is the likely cause, but that is not proven.

The two names had two suffixes each. The design's executable model gives the same names for that history, so the rule was
wrong, and the same record passes its replacement. But the file showed a defect that no rule covered. **Two writers of one site
continued in different files**: the first recreated the deleted file, a third site's edit then revived the original, and the
second saved into that. Nothing was lost. A third site now appends in some rounds of the revival workload. With random delays
that found nothing in 209 revivals on `51b55e4`. With the second writer delayed by 650 ms it found 5 in 167, and on the fixed
`89a422e` none in 205.

| Run on `89a422e` | Result |
|---|---|
| 30 minutes: 175 kills, 75 pauses, 95 wipes, 92 rollbacks, 71 losses of quorum, 680 pauses of mounts, 89 partitions and cuts | No violation, in 3,242 directory races and 1,651 revivals among others. Longest write with one node down 1.38 s, and with a paused mount 0.54 s. Slowest refusal 13.2 s. |
| 400 s on 26 machines, as above | No safety violation. **`refusal-time` failed in 5 of 318 cases, with 15.4 to 18.6 s.** Longest write with one node down 1.27 s. The last walks started after 15 s, and ended after up to 123 s. |
| Simulator seeds 0 to 99,999 | **Seed 25268 failed**: a file could not be read, because no reachable node held one of its chunks. |
| The same seeds, after a narrowing of the fault `CorruptLog` was reverted | No failure. A change of the faults can change what a seed does, so this does not explain seed 25268. |

The five slow calls were on two of the ten mounts, during a power loss of 18 s. After the first timeout, those mounts refused
calls on unrelated paths one per second, while calls relative to a handle still took 1 s each. They probably queued for the
kernel's lookup of their common ancestor. That is not confirmed.

## Findings

- **Two equal renames both succeeded**, in 36 of 220 races and without any fault. The likely cause is in the kernel: it
  looks up the source, the other mount's rename commits, it finds the same inode at the destination, and returns 0
  without calling the file system. The mount now fails the second one.
- **The reported lag was too small**, by at least 50 ms in run 2. It showed when replication stopped, because only then
  does a write stay missing for long enough to be read as missing. Run 4 found no case after the fix.
- **A paused node delayed writes by just over 2 s**, where a killed one cost about 1 s. After the router's fix the
  median is 0.97 s. Two saves of an appended file still took 3.2 and 3.6 s in run 4. Both files
  had just reached 4 KiB. A commit that keeps chunks of its base asks each chunk's coordinator to retain them, and
  waited 6 s for a silent one. That coordinator in turn waited 1 s for a silent replica if only one other had the chunk.
  Both now go on without a node that has ignored pings for 200 ms. The first call keeps running, because a shorter
  timeout would fail writes on a slow network. `server/tests/paused_node.rs` reproduces it; run 4 was not repeated.

## Rules that were wrong

Each of these reported a violation that was none.

| First rule | Why it was wrong | Present rule |
|---|---|---|
| The ID in a suffix is the entry's own inode number | A conflict copy carries its file's number. The design allowed either reading. | Exactly that number, in base 36 |
| One `read` returns the whole file | A read that had waited 20.7 s for data returned only its first page, which POSIX allows. | Read on after a page boundary. An early end of file is still a violation. |
| Every system call returns within 15 s | The limit is promised for writes. Reads of data behind a partition waited up to 21.8 s. | `read` is exempt, and its times are reported. |
| A move into a removed directory fails with `ENOENT` | If that directory was last under the source, `EINVAL` applies too, and POSIX does not rank errors. | Either error. The call must still fail. |
| A name has one suffix | A write to a revived file pins its suffixed name, and its conflict copies are named after that. | A second suffix follows the rule for a conflict copy of the name before it. |
| Any `fsck` violation means an invalid tree | `unreachable` is its documented answer for a site without a quorum. | That kind is no case. |

## Version 0.2.0

All runs are on otherwise idle virtual machines with 8 cores, unless they say otherwise.

| Commit | Run | Result |
|---|---|---|
| `e6fe5bd` | 4 runs of 3 minutes | One directory [kept its mtime](directory-times.md) although its listing changed. Fixed. |
| Before `3ab68b8` | 8 runs of 7 minutes | Two `ESTALE`s, [narrowed since](old-hosts.md). One `rename` took 1.009 s against the 1 s of `lease-delay`; not traced. |
| `3ab68b8` | 6 minutes on 25 machines, 1% loss between sites: 11 power losses of one node, 3 of all nodes, 7 partitions | No violation. The slowest refusal took 12.1 s. The five checks that need a fault log had no case. |
| `3ab68b8` | 6 runs of 30 minutes | Two pass. Two have the `EIO` below, one has an `ESTALE` from `rename`, and three miss time limits. |
| `d72b440` | 7 minutes each on links of 5 and of 50 Mbit/s | No violation |

Until `d72b440`, one process recorded all mounts. In three runs of 30 minutes and in one of 5 minutes at 50 Mbit/s, `mmap` calls at several
sites missed time limits. Those that were examined waited for 2 to 34 s and ended within milliseconds of each other, which points to that process's address space lock. Each mount now has its
own process. Which call held the lock for 34 s was not traced, nor was one write of 15 s outside any timed call.

**A create that failed with `EIO` took effect.** In 2 of about 45,000 races, one mount's `open(O_EXCL)` failed with `EIO` after 12 s, while
the other mount had got `EEXIST` within 60 ms. The first suspect, the claim for shared mappings, ignores its errors. The cause was the
kernel's permission check, which follows every create with a `GETATTR`. The mount now answers that from the reply to the create.
Reading found four more steps that could fail after an effect: a second read of a new file after a hash collision in the client, and
`truncate`, `utimens` and `O_TRUNC` whose edit another handle kept. The first now succeeds, and the others report `ETIMEDOUT`.

A second check, again written from the docs alone, tried further inputs of each kind of fault that this version fixes. It found two leaks and
a loss in `site retire`, four faults of unions and one of SQLite readers, which are fixed. At `d72b440`, 45 of its 49 checks passed. These failed, and are fixed since:

| Input | Result |
|---|---|
| In a partition, one site runs `mkdir -m 700 n` and writes there, and another runs `mkdir -m 700 n; chown USER n` | The union is that user's, who can read the first site's files. So with `-m 750` and `chgrp`. [Fixed since](directory-union.md#members-with-different-owners-or-groups). |
| `chmod -R` in a loop while its tree is united | `fts_read failed`, once |
| One mount overwrites a file 20 times a second; at another site, threads open it and `pread` 300 kB | 3 of about 240 reads had pages of two versions. None was older than `fstat` had shown. |
| A site runs `cp big t; mv t f` and is lost, a survivor runs `mv f g`, then `site retire` | `g` is empty, and the old content of `f` is gone. |

**`mmap` calls of 34 s.** A page fault waits for its read without the address space lock, but the kernel repeats it with the lock if the
read has failed or the page has been dropped since. Behind a partition, another thread's `mmap` waited 15 s for such a fault. The mount now fails the repeated read at once, and that wait is 8 ms. A
repeated fault that waits for a newer version is the kernel's, so the checker runs the workload that maps remote files in its own process.

### After the redesign of merges

| Commit | Run | Result |
|---|---|---|
| `ee562eb`, before it | 4 runs of 30 minutes | No violation |
| `63128b1` | 4 runs of 9 minutes | With leases of 500 ms, one `mkdir` missed `lease-delay`, and failovers took up to 1.8 s. Leases are 250 ms again. |
| `d668659` | Simulator seeds 0 to 99,999 | Seed 74644 failed: a node read a corrupt block while its disk lost power, and panicked instead of restarting. Fixed. |
| `d668659` | 4 runs of 30 minutes | No safety violation. One passes. **Three miss `partition-latency`**, in 5 of 1.1 million cases. One of those, on the slowest machine, also misses `failover-time` in 8 of 314, with up to 2.4 s. |
| `d668659` | 2 minutes on five sites of 40, beside 20,000 calls a second, with five faults of one node | No safety violation. **One write took 3.5 s** while a node was paused. |
| `91501e8` | 340 s on 25 machines, 1% loss between sites: 7 power losses of one node, one of a site, 2 of all nodes, 3 partitions | No violation. The five checks that need a fault log had no case. |
| `e2412a0` | 20 minutes | No violation. The slowest call during a network fault took 1.6 s. |
| `e2412a0` | The 49 checks from the docs | 48 pass. In the other, a mount still showed the size from a `truncate` whose `close` had failed, seconds later. Its log in three passing repetitions shows a second commit of that edit, after whose failure it is discarded. |

**Open: an `open` of a mapped file takes 1.6 or 3.2 s.** All five misses of `partition-latency` were reads of a file that the other mount
of the same site maps for writing, and each took 3.2 s. The regular time suggests a timeout in the recall of the claim, not a wait for
another site. The runs at `ee562eb` had none, so the suspects are `7c9b95f`, `7d06956` and `0f0edc8`. It is not reproduced.

The test suite found two more faults, each in one run of a few: [a truncation that an invalidation undid, and an append that another
thread's `stat` split](page-coherence.md). Neither had shown in any history.

## Version 0.4.0

The open-file layer, `sync`, the lag and the [restart beside a dead replica](replica-exclusion.md) had been replaced. Two checkers ran on one
debug build from about `f1b9cee9`: `pandofs-history`, and a second one in Python that was written for 0.3.0 and is not in the repository. The second
adds locks, long-lived handles, killed mounts and cut links inside a site. Up to four clusters shared 4 cores and had their disks on tmpfs. The
machine's load average was 37 to 290, so the times are no performance figures.

**No run lost a saved write or a version, broke causal order, understated the lag, showed an invalid tree or failed to converge.** Seven
calls missed the 15 s of P1.

### Promises and cases

| Promise | Cases of `pandofs-history` | Cases of the second checker |
|---|---|---|
| P1. A saved write stays, and a refused one has no effect | `durable-data` 9,683, `durable-names` 3,629, `refusal-has-no-effect` 7,081 | `durable_data` 34,993, `durable_names` 41,716, `durable_overwrites` 1,625, `durable_partial_writes` 2,272, `refusal_has_no_effect` 2,105 |
| P1. Without a quorum, a write fails within 15 s. With one, it succeeds | `no-write-without-quorum` 1,565, `refusal-time` 12,312, `failover-time` 37, `node-recovery` 61 | `no_write_without_quorum` 1,578, `refusal_time` 5,572, `writable_with_quorum` 150,301, `recovery` 207 |
| P2. The lag is an upper bound, and `sync` covers every earlier write | `lag-upper-bound` 15,979 | `lag_seconds` 4,204, `lag_bytes` 674, `potential_loss` 937, `visible_after_sync` 4,606 |
| P3. Own writes and causal order, through every cache | `causal-order` 23,243, `causal-order-via-third-site` 1,328, `write-order` 4,661, `atomic-content` 100,353, `atomic-rename` 37,704, `cached-causal-order` 5,241 | `read_your_writes` 82,079, `monotonic_reads` 45,416, `causal_order` 64,002, `causal_order_three_sites` 2,813, `write_order` 10,887, `no_foreign_bytes` 24,943 |
| P4. Identical trees within 30 s | `identical-trees` 18, `convergence-time` 18 | `identical_trees` 12, `convergence_30_s` 9 |
| P5. Valid trees | `valid-walks` 1,111, `valid-fsck` 81 | `valid_final_tree` 92,292, `valid_fsck_snapshot` 452, `no_orphans` 252, `unique_names_in_listing` 2,802 |
| P6. Deterministic suffixes | `conflict-suffixes` 219, `one-directory-per-name` 330 | `conflict_suffix` 4,233, `union_keeps_entries` 2,714 |
| P7. Every version is kept, and an edit survives a delete | `concurrent-versions-kept` 427, `edit-survives-delete` 652, `create-survives-removal` 1,240 | `concurrent_versions_kept` 403, `edit_beats_delete` 119, `open_file_survives_delete` 5,429 |
| P8. No call waits for another site | `partition-latency` 40,988 | None |
| P9. Linearizable calls and close-to-open consistency inside a site | `close-to-open` 31,885, `exclusive-create` 979, `rename-order` 14,189, `directory-order` 413 | `close_to_open` 98,664, `linearizable_mutations` 40,131, `no_conflict_within_site` 21 |
| P9. Appends, mappings and locks across mounts | `append-order` 16,189, `unmap-order` 493, `one-revived-file` 104 | `held_append_once` 46,764, `mapped_stores_kept` 17,754, `edited_ranges_match` 7,127, `lock_exclusion` 9,600, `lock_counter` 9,647, `range_counter` 15,046 |

### Runs

Each site had two mounts, and three nodes unless stated. The first two runs are those of `pandofs-history`.

| Seed | Sites | Seconds | Faults | Inside a site | Partitions and cuts | Violations |
|---|---|---|---|---|---|---|
| 40401 | 3 | 180 | Default | 61 | 9 | None |
| 40406 | 3 | 240 | Default, with two event loops and links of 20 Mbit/s | 89 | 12 | None |
| 40402 | 2 | 150 | Default | 22 | 9 | 6 of `refusal_time` |
| 40408 | 3 | 200 | Default, with five nodes per site and 1% loss | 21 | 11 | 1 of `lock_counter` |
| 40403 | 2 | 170 | Paused, killed and cut-off mounts, split sites, killed nodes | 27 | 10 | None |
| 40404 | 2 | 170 | Rollbacks, also beside a stale peer, and a crash beside a lagging or wiped node | 19 | 11 | None |
| 40405 | 3 | 170 | Cut links inside a site, losses of quorum | 29 | 9 | None |
| 40407 | 2 | 240 | Crashes and rollbacks beside a dead or paused node | 15 | 15 | None |
| 40410 | 2 | 220 | Rollbacks around an exclusion, paused and cut-off mounts | 17 | 10 | 2 of `no_conflict_within_site` |
| 40409 | 2 | 240 | Faults of one node, with links of 4 Mbit/s | 31 | 26 | None |
| 40411 | 3 | 150 | Paused, killed and cut-off mounts, paused quorums, restarts of a site | 26 | 9 | 1 of `refusal_time` |

Neither checker aimed at the exclusion, so seeds 40407 and 40410 got new faults. In two of them, A and B commit while C is absent, and A then returns from an
old disk: beside B, or beside C while B is paused. In the third, C returns, B is paused while it may still exclude C, and the old A then meets B without C.

Neither checker reads remote data behind a partition during its faults. So seed 40409 partitioned the sites directly after a `sync` or a `status`, and read at the other site each unchanged file of
over 4 KiB that the result covered. All 106 files that a `sync` covered were complete, and all 485 outside `data_seconds`.

### Violations and verdicts

| Observation | Verdict |
|---|---|
| Seed 40402: four `write` and two `open` calls failed with `EIO` after 16.9 to 20.8 s. Each began within 2.5 s of the kill of a mount, and the site then lost its quorum. | **Open: the product misses P1's time limit.** The times fit a wait for the dead holder's delegation, followed by the 12 s timeout of a call. Each wait is documented, but P1 says that the 15 s include the wait behind others. No data was lost. |
| Seed 40411: a `write` failed with `EIO` after 31.2 s. It began 1.5 s after the kill of the other mount. The quorum was paused 7 s later, and the site restarted 20 s later. | [Fixed later](hard-mounts.md#a-write-that-waits-for-a-dead-mount). The log shows that it ended at the 30 s timeout for a blocked edit. The time until an eviction starts again with each new leader, which probably kept the dead holder's delegation alive. |
| Seed 40407: with C paused, A restarted, and B crashed 3.9 s later. The site had no leader until C resumed. The other 14 crashes beside an absent node delayed a `mkdir` by at most 1.5 s. | **Open: the documents lack this limit.** No rule failed, because safety needs that wait. By the code, a new process of A makes its promise only once it finds C absent, and its connections to a paused C took about 4 s to time out. |
| Seed 40410: `lockf.counter` got a conflict copy, which both sites report. Its writer's mount was paused for 22 s between `write` and `close`, and `close` gave `EIO`. | A documented change: the unsaved overwrite of a silent holder becomes a conflict copy. The copy held that writer's value. |
| Seed 40408: a lock holder read 50, where the rule expected 51. The previous holder had read 50 and was then paused for 22 s, so it lost its lock, and saved 51 only afterwards. | A fault of the checker, which orders saves by the time of their lock. 50 was the current value. The late save succeeded because files that a lock guards only by convention are not fenced, as documented. |

The 2 s limit is only counted by the second checker: 8 writes at sites with a quorum exceeded it, with up to 2.7 s. In seed 40406, the final walks
began 2 s after the last fault and showed identical trees, but took 100 s at a load average of about 200. In seed 40401 they took 9 s. That was not traced.

### Not checked

- Later commits, among them changes to open files: `6619586d`, `b60240e1`, `8b2c7203`, `83601d0f` and `344dd57c`.
- The loss and retirement of a site, and so the protected versions of P2. Whether the lag and `sync` cover the data of rewritten or deleted files.
- Power loss, because a killed process keeps its unsynced writes. Full or corrupt disks, and permissions.
- Snapshots, clones, tags and upgrades.
- Five sites, separate machines, release builds, and runs of more than 4 minutes.

## Version 0.4.0, after the speed work

The log thread, adopted layers, staged writes, parallel topology steps, distributed collection, FUSE on the event loop and cached absent names came after
the check above. A model that had written none of the code repeated it in two rounds, with release builds and disks on tmpfs. Round one used `e59684bc`, `1aed801a`,
`2a345fd2` and `303da52e`. Round two used `6d7e4590` with the change of `1e94588d`. The Python checker got further workloads, a metadata load and mount options,
and three small scripts were added. None of those is in the repository. Several clusters shared 4 cores, or one had 8 or 12, and the machine's load average was 14 to 174.

**One wrong answer was found, and is fixed. No run lost a saved write or a version, broke causal order, understated the lag, showed an invalid tree or failed to converge.
The time limits were missed on saturated cores, and met with spare ones.**

### Promises and cases

The counts are those of both rounds, up to seed 50205. Names with hyphens are checks of `pandofs-history`.

| Promise | What was recorded | Cases | Result |
|---|---|---|---|
| P1. A saved write stays, and a refused one has no effect | Each call and its outcome, and the final trees through new mounts with one node down | `durable-data` 13,219, `durable_data` 25,953, `durable_names` 28,843, `refusal-has-no-effect` 12,910, no write without a quorum 4,441 | Kept, except by an exiting mount |
| P1. A refusal within 15 s, a failover within 2 s | The time of each system call | Refusals 22,588, `failover-time` 80 | **Missed** in 3 and in 37 cases |
| Hard mounts | Namespace calls through outages of up to 32 s | 30,972, of which 34 took over 15 s | None failed |
| Unmounting | `umount -l`, `umount -f`, `SIGTERM` and `SIGKILL` of soft and hard mounts, with no, one or two nodes down | 3 runs of 32 mounts | **One wrong answer** |
| P2 and recovery points | `status` and `sync` against later reads. Twelve jobs that rewrite files in six ways over 10 Mbit/s, and then the loss and retirement of their site | `lag-upper-bound` 13,785, `lag_seconds` 4,502, `visible_after_sync` 1,002, 2 retirements after 1,399 saves | Kept |
| P3. Causal order, and write order, also with `write_order=session` | Registers, flags, and absent names through two mounts | `causal-order` 15,871, `causal_order` 15,903, write order 5,006, `cached-causal-order` 10,196, absent names 16,179 | Kept |
| P4. Convergence | Final walks, and the digests of `fsck` | `identical-trees` 42, equal digests 9 | Kept. The slowest equal walk began 16.1 s after the heal. One of five sites began after 1.3 s, and ended after 30.3 s. |
| P5. Valid trees | Walks and `fsck` during the faults | `valid-walks` 2,133, `fsck` of one site 456 | Kept |
| P6. Suffixes | The final names | `conflict-suffixes` 538, `conflict_suffix` 2,328 | Kept; two false reports |
| P7. No lost versions | Racing appends, overwrites and deletes | Versions 1,135, edits against deletes 1,369, open files against deletes 3,195 | Kept |
| P8. No call waits for another site | The time of each call in a partition | `partition-latency` 49,793 | **Missed** in 127 cases |
| P9 and open files | Appends, locks, mappings and racing names of two mounts | `close-to-open` 27,620, `linearizable_mutations` 18,955, `held_append_once` 11,130, `range_counter` 6,119, `mapped_stores_kept` 4,397 | Kept; four false reports |
| Collection frees no live data | Kept, cloned, copied and unlinked open files, beside deleted ones | 2,034 reads. The nodes freed about 900 MiB in two runs. | Kept |
| A snapshot keeps its content, at every site | A file that is overwritten after each snapshot | 2,292 reads | Kept |
| Filesets: one writer, and no save fails for a quota | One log through 36 handovers, and writes against a quota | 12,958 and 3,588 | Kept |

### Runs

| Round | Seed | Sites | Seconds | Load and options | Faults inside a site | Reports |
|---|---|---|---|---|---|---|
| 1 | 50101 | 2 | 130 | `bench metadata --rate 700`, snapshots, filesets | 15 | None |
| 1 | 50102 | 3 | 150, and 60 | `pandofs-history` | 23, and 9 | Time limits |
| 1 | 50103 | 2 | 150 | `hard`, `write_order=session` | 21 | 2 of `lock_counter` |
| 1 | 50104 | 2 | 200 | Collection on five nodes, with added and removed ones | 21 | None |
| 1 | 50105 | 3 | 175 | `--rate 2500 --shared-paths` on three shards, partitions of 35 s | 15 | None |
| 1 | 50106 | 3 | 130 | Cut links, killed and paused mounts | 23 | 2 of `lock_counter` |
| 1 | 50107 | 3 | 120 | `pandofs-history` | 20 | Time limits |
| 2 | 50201 | 5 | 300 | `pandofs-history` on 8 cores | 68 | Time limits, 2 of `conflict-suffixes` |
| 2 | 50202 | 3 | 150 | As 50105, with `--rate 1500` | 23 | None |
| 2 | 50203 | 2 | 130 | As 50103 | 15 | None |
| 2 | 50204 | 2 | 170 | As 50104, with quotas and absent names | 17 | None |
| 2 | 50205 | 3 | 110 | As 50106 | 12 | 3 of `refusal_time` |
| 2 | 50206 | 3 | 110 | `pandofs-history --interval-ms 400` on 8 cores | 17 | None |
| 2 | 50207 | 2 | 65 | Snapshots, clones and filesets, on `1e94588d`, after `38d84bd9` had changed their recalls | 11 | None |
| 2 | 50202 | 3 | 150 | Again, on `1e94588d` and 12 cores | 37 | None |

The benchmark verified its 2.3 million successful calls, and the nodes' counters show that merges installed runs and adopted layers. `scripts/test-posix` passed in both rounds.
So did fsx on hard mounts with `write_order=session`, with 32,000 and 48,000 operations, beside killed and paused nodes. In round two that included losses of the quorum.

The checks can fail. Of 63 rules of the Python checker, 62 detected their corruption of a record. `lag_bytes` missed a lag that was divided by 5, and detected one that was divided by 100, so its bound is
weak. Each added rule detected its corruption, except those of the unmount script, which were not tampered with. Five corruptions of a record of `pandofs-history` failed 20 of its 32 safety
checks. A lag of 0 would have failed both retirements.

### Violations and verdicts

| Observation | Verdict |
|---|---|
| A mount got `SIGTERM` while its calls waited for paused nodes. They failed with `EIO`, and then took effect, 6 of 6. | **A wrong answer**, also at `90e86774`. Since `81c06a1d` they fail with `ETIMEDOUT`. The repeated runs pass, and `terminated_mount_denies_effect` covers it. |
| `pandofs-history` missed `failover-time`, `partition-latency` and `lease-delay`. Writes took up to 14.4 s on 4 shared cores, and 5.3 s with five sites on 8 saturated cores. | **Open, and not traced.** With seed 50102, `90e86774` missed all three too, with up to 9.4 s, so these runs show no regression. Some slow commits coincide with slow opens of the same file on the other mount. Seed 50206 met all limits, with three sites and half the load on 8 cores: its longest write with a node down took 0.82 s. |
| Seed 50202: a node was wiped while its site merged a backlog. Calls there succeeded only after up to 26.6 s, and writes after 22.7 s. Seed 50105 had 20.8 s. | **Open, and not traced.** The log shows merges whose commit had an unknown outcome, and later ones that waited too long for a lock. Nine nodes shared 4 saturated cores. On 12 cores, the longest write of that seed with one node down took 1.0 s, and the first equal walk began 17.6 s after the heal. |
| Seed 50205: three calls failed with `EIO` after 15.5 to 16.9 s. | **Open.** They began during one outage, 3 to 5 s before the next, and failed 12 s into that. They had no effect. |
| Seed 50201: two conflict copies have the ID of no file in the final tree, and a third site's appends are gone. | The documented limit of the check. An `unlink` of 0.8 s overlapped all appends, so it can have seen and removed the winning version. |
| Seeds 50103 and 50106: a lock holder was paused for 22 s, lost its lock, and then read the current counter. | The checker's fault of seed 40408. Ordered by the time of that read, both records pass. |
| A mount exited after `SIGTERM` without its last `write`, whose `fsync` failed. | The script's rule was stricter than P1: the bytes were not saved. |
| A leader that resumed from a pause logged that "the entries of inode N are inconsistent with its record". | It had been deposed, and stepped down 77 ms later. No client got that error, and `fsck` was clean. |

### Not checked

- The time limits on a machine with spare processors and five sites, separate machines, and runs of more than 5 minutes.
- Power loss, full or corrupt disks, several chunk disks, and so the wait of a write for collection.
- Permissions, tags, scheduled snapshots, `snapshot restore` and upgrades.
- That `write_order=session` orders two sessions that share a file. Each client had its own session.
- Backlogs of more than about 250,000 calls, and a restart beside a site that stays cut off.

## Version 0.5.0, before its last fixes

A model tester checked a release build of `ac2957fb` with `tests/promise-checker`, a model checker of its own and directed tests. The model checker records every state of small
directories, and compares reads, final trees and snapshots with them. It is not in the repository, and was not tested with planted errors.

**None of these runs lost saved data, returned wrong content, showed an invalid tree or failed to converge. Three promises about full disks were broken.
The runs shared 7 saturated cores, so they do not show that the time limits hold.** Later commits, among them the fixes, were not checked in this way.

| Promise | Cases of the promise checker | Of the model checker | Violations |
|---|---|---|---|
| P1. Saved writes are durable | 24,264 | 14,501 | 0 |
| P1. Refusals have no effect, and unknown outcomes are atomic | 324 | 30 | 0 |
| P1. Only documented errors | 137,532 | 73,115 | 0 |
| P1. Calls take effect once, and appends keep their order | 13,444 | 0 | 0 |
| P1. With one node down, no call fails | 55,134 | 0 | 0 |
| P1. A refusal takes at most 15 s | 184 | 0 | **3** |
| P1. Writes resume within 2 s | 35,143 | 0 | **191** |
| P2. The lag is an upper bound, and `sync` covers the data | 24,135 | 7 | 0 |
| P2. Protected versions survive the loss of a site | 2,097 | 0 | 0 |
| P3. Own writes, causal order, write order and atomic content | 47,779 | 20,174 | 0 |
| P4. Identical trees, in time | 36 | 38 | 0 |
| P5. Valid trees | 120,926 | 122 | 0 |
| P6. Suffixes and attributes | 4,070 | 0 | 0 |
| P7. No lost version | 3,541 | 448 | 0 |
| P8. A partition delays no local call | 22,782 | 0 | **71** |
| P9. Linearizability, locks, mappings and SQLite | 66,733 | 926 | 0 |
| A silent mount delays others briefly | 4,485 | 0 | **29** |
| Snapshots, clones and tags | 7,808 | 23,618 | 0 |
| Quotas and `status` | 1,217 | 0 | 0 |

The ten runs had seeds 901 to 903, 2 and 5 to 10, with one to three sites and up to 14,000 offered changes a second for each. Their faults were partitions, killed, paused and wiped nodes,
killed and paused mounts, power losses, clock steps, slow, hung, failing and full disks, and the loss of a site. Only seeds 9, 10 and 903 and the directed tests
[slowed the log](bugs/disks/checker-disk-faults-miss-log.md). Seed 1 was a trial, and seeds 3 and 4 ended by errors of the harness.

| Observation | Verdict |
|---|---|
| One full node failed calls, in 11 of 11 fillings | [Fixed later](bugs/disks/full-node-fails-calls-at-handover.md) |
| Deletions failed on full metadata disks with one node down, in 2 of 2 runs | [Fixed later](bugs/disks/refused-calls-use-up-reserve.md) |
| The same with all nodes up, in 2 of 4 runs | [Fixed later](bugs/disks/deletions-use-up-reserve.md), unless the reserve is already gone |
| Three writes failed after 16, 18 and 22 s, each after a killed mount and beside two hung disks | Not traced. It fits the documented wait for a delegation |
| 291 calls missed another time limit. The longest write with a quorum took 6.2 s | **Open,** like `failover_under_load`. The sampled calls had succeeded, with 0 to 1% of the processors idle. No control ran with idle ones |
| `bench metadata` gave 6,091,388 answers, and three of its runs did not verify | It counts `ENOSPC` as wrong, and all listed problems were that. The list is capped, and those of seed 7 were not all traced |
| Four runs with disks that took up to 2.5 s only delayed writes | Kept. At 2.5 s, `status` said `UNAVAILABLE` while all calls succeeded |

The random load on open files ran on the same commit:

| Options of `scripts/test-stress open-files` | Result |
|---|---|
| `--seconds 1200 --seed 71000 --stacks` | All 277 rounds passed |
| `--seed 72000 --sites 3 --mounts 2 --round-seconds 6 --faults partition,kill_node,pause_node` | **2 of 125 rounds failed,** by the [partial `writev`](bugs/open-files/other-site-continues-partial-append.md), which is partly open |

The second ran again on `7bf2f39c`, on three cores of a machine with a load average of up to 155. **3 of 126 rounds failed,** all `site_appends` with `writev_many`.
They reported `damaged_log` and `lost_write`. In repetitions of two of those seeds, each of 10 "lost" records had all its bytes in a file. Its parts were interleaved with those of another
call of its mount, or it followed a partial record, after which the checker's 32-byte units are misaligned.

Both then ran for 20 minutes at once on a debug build of `6048a200`, on the same three cores. On one site, all 229 rounds passed. On three, **5 of 124 rounds failed,** and none reported a lost write.

| Seeds | Violation |
|---|---|
| 72039, 72044, 72054 | The partial `writev` |
| 72019 | Three `fsync` calls reported [uncertain stores](zeroed-pages.md), although nobody truncates and nothing was lost. Not traced. Repeated, it failed in 1 of 13 rounds, and on `7bf2f39c` in 2 of 31 with a debug build and 0 of 12 with a release build |
| 72102 | The deleting site's read had the tail of a record after a whole one. By reading, its second `pread` continued in another site's version, which is permitted. Not repeated |

Not checked: five sites, backlogs beyond about a million operations, permissions, upgrades, restores, and added sites and nodes.

## Version 0.5.0, after its last fix

A model tester, which had written none of the code, checked a release build of `cff4eaee` for 15 minutes. It used `tests/promise-checker`, changed only to give each client its own
process session, and three checkers of earlier testers. Those are not in the repository, and were not tested with planted errors.
The only later change of the code undid [one fix](bugs/merges/move-restricts-closed-file.md).

**None of these runs lost saved data, returned wrong content, showed an invalid tree or failed to converge. One found a [new bug](bugs/merges/leader-change-forgets-idle-delegation.md), a wrong mode.
The machine was busy, with load averages of up to 146 on 32 cores. Time limits were missed, and no control ran on idle processors.**

| Promise | Checks of the promise checker | Of the others | Violations |
|---|---|---|---|
| P1. Saved writes are durable, and take effect once | 6,407 | 1,352 | 0 |
| P1. Refusals have no effect, and no write succeeds without a quorum | 540 | 0 | 0 |
| P1. Only documented errors, hard mounts wait, and nodes recover | 61,116 | 13,292 | 0 |
| P1. A refusal takes at most 15 s | 145 | 0 | **3** (A, B) |
| P1. Writes resume within 2 s | 3,147 | 0 | **80** (C) |
| P2. The lag, `sync` and the loss of a site | 16,686 | 0 | 0 |
| P3. Own writes, causal order, write order and atomic content | 16,651 | 6,583 | 0 |
| P4. Identical trees, in time | 7 | 906 | 0 |
| P5. Valid trees | 27,541 | 7,449 | 0 |
| P6. Suffixes, unions and attributes | 4,957 | 0 | 0 |
| P7. No lost version | 2,063 | 3,604 | 0 |
| P8. A partition delays no local call | 2,886 | 0 | **24** (C) |
| P9. Linearizability, locks, mappings and SQLite | 17,762 | 703 | 4 reports (B, D) |
| A sequential history through changing mounts and sites equals that on tmpfs | 0 | 4,260 | **1** (E) |
| A silent mount delays others briefly | 3,986 | 0 | **114** (C) |
| A race exposes no private content | 0 | 5,547 | 0 |
| Snapshots, tags, clones, filesets, quotas and `status` | 5,500 | 0 | 0 |

- **A.** Two writes failed after 16.3 and 16.6 s. They began just after their mount had been killed and replaced, and it was cut off 12 s later. That fits the 4 s that P1 adds for a call which waits for a delegation.
- **B.** A link fault of 18 s left a hard mount with a minority of the nodes, and another mount took its delegation. Its `close` failed after 15.9 s, and three sites showed the one conflict copy, as documented.
- **C.** **Not traced.** The printed calls were slow, but did not fail, and at most 11% of the processors were idle. The longest call under these three limits took 6.8 s. The longest write with a quorum took 19.5 s, in seed 49003.
- **D.** SQLite reported "database disk image is malformed" once, as its mount resumed from a pause of 22 s. That fits the `EIO` of a [fenced read](promise-check-after-speed-work.md), but the mount's log of that time was not kept.
  All final databases were intact, and had every commit.
- **E.** The new bug. A directed case shows it in 3 of 3 runs.

The commands:

    promise_history.py --seed 49001 --sites 2 --nodes 3 --shards 3 --duration-s 120 --delay-factor 3 --ignore-timing --mount-faults pause_mount,pause_mount_long,kill_mount \
        --faults kill,pause,kill_quorum,pause_quorum,restart_site,cut_mount,split_site,isolate_node,restarts
    promise_history.py --seed 49002 --sites 3 --nodes 3 --shards 3 --duration-s 80 --lose-site --wan-mbit 10 --ignore-timing --mount-faults kill_mount \
        --workloads durable,rewrites,incomplete --faults kill,pause,restart_site,kill_quorum
    promise_history.py --seed 49003 --sites 3 --nodes 4 --shards 3 --duration-s 110 --delay-factor 4 --ignore-timing --mount-faults pause_mount --mount-options=--hard \
        --faults kill,pause,kill_quorum,wipe,rollback,add,drain,rolling_restart,split_site,slow_disk

| Other checker | Seed | Load and faults |
|---|---|---|
| Comparison with tmpfs | 4901 | 16 jobs for 70 s on hard mounts of two sites, with snapshots, partitions, and killed and paused nodes and mounts |
| The same, for data under locks | 4902 | 40 groups of jobs for 80 s, with paused and cut-off mounts, and losses of the quorum |
| Random races | 4903 | 900 directories at three sites, with partial merges |
| Model checker | 4904 | 70 s on ext4, with power losses, disk errors and partitions. `bench metadata` ran beside it, and verified 126,987 answers. |

The load that had deadlocked a mount before `e35b741d` ran four times without a hang. That shows little: two ran at once, not three as at first, and a build with the bug passed four such runs too.

Not checked: the time limits on idle processors, five sites, full or corrupt disks, collection, large backlogs, `write_order=session`, `--no-cache`, upgrades, restores, added sites,
certificates, and permissions beyond modes and owners. The loads of `tests/stress` did not run.
