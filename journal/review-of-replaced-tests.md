# Review of the replaced tests, and of the bugs called unfixable

Two models that had written none of the reviewed code made these reviews, one after the other. The first compared the tests with those of release 0.3.0,
and rejected eleven claims that a bug was unfixable. The second reviewed the fixes that followed. It read their code, journal entries and probe results, and ran nothing.

## State of each row

The question was whether a real attempt has shown that no fix is possible. A fix that is slow or hard counts as a fix, and so does a
clear error without effect. The rows are those of the first three tables of the [known issues](../docs/known-issues.md).

### Fixed after an objection

| Bug | Fix |
|---|---|
| A job deletes a file, and then writes its successor at another path | [A new rule](successors-at-other-paths.md). Its remainder is below. |
| A deleted file returns after 30 days | The save fails with `ESTALE`. |
| A removed directory shows old attributes | `fstat` fails with `ESTALE`. |
| `syncfs` on a mount of root | [`fuseblk`](kernel-limits.md), from Linux 6.18. |
| A 32-bit program of squashed root passes `access` | The table of system calls follows the ELF class. |
| `read` beside a writer or a running program | It gives [the new bytes, or `ESTALE`](readers-beside-writers.md). |
| Zeros after the former end of a file | [An append waits for preempted readers](preempted-readers.md). After a second objection, that includes threads which have sent no request. |
| A lease outlasts a mount that is stopped by a signal | A watchdog process expires the attributes. |
| A write in a private directory is public after a restored move | [Merges report undone moves](private-directories.md). |
| Zeroed bytes and lost stores of mappings | [No page has data where the kernel can zero it](zeroed-pages.md). Two timeouts implied success. After an objection, they fail the next save. |
| Old bytes or `EPERM` beside more than four mounts, or after a merge | [Each watcher is awaited](refreshes.md). |
| An untraceable `RWF_APPEND` overwrites an append | It fails with `EINTR`. |

### No fix is possible

| Bug | Reason |
|---|---|
| A store is lost before Linux 6.2 | [It shows on ext4](lost-stores.md) in 5 of 5 runs, and the mount cannot exclude the kernel's write-back. |
| Squashed root passes `access`, or can watch, in a searchable directory or from another PID namespace | [Both mount modes were probed](kernel-limits.md). No request tells those calls from permitted ones. |
| `syncfs` on a mount of another user than root, or on a kernel that sends no request | Only a commit of each `write` remains, which exposes partial rewrites. |
| `fstat`, mappings and `sendfile` of a reader beside a writer or a running program of its mount | One kernel inode has one size and one page cache. `sendfile` was not probed. |
| Zeros in a read beside a truncation | ext4 gave them in 564 of 1,000 rounds. |
| The offset after an append, beside another mount's unsaved append | The kernel computes it before any request, and [three attempts](bugs/open-files/append-offset-misses-other-mount.md) failed. |
| Old bytes or `EPERM` on a mount whose own call is waiting for the file | The kernel ignores attributes during such a call. [Waiting was built](refreshes.md), and deadlocked. |
| A removed FIFO shows old attributes | The kernel sends no request when it opens one. [`ESTALE` was built](working-directories.md#limits), and broke `fchmod` of an open FIFO. |
| A conflict copy has an overwritten version | [`rm f` is also how a user keeps the copy](bugs/merges/overwritten-version-remains.md). |

Three further rows were accepted earlier, and only their new cases were reviewed: the rescued scratch file, the revoked certificate and the restored shard.

### No fix is possible without breaking another requirement

| Bug | Requirement that the only known fix breaks |
|---|---|
| An old name, attribute or page, on a mount that is frozen, cut off or starved, or whose clocks stop | The kernel may cache, and a dead mount does not block writers. The cases pass with `--no-cache`, where a `stat` takes 1.6 ms instead of 6 µs. |
| Zeros for a preempted reader outside the mount's PID namespace, before Linux 6.6 or with a descriptor from inside | A cached read needs no request, and a handle can be mapped. That follows from reading, and has no probe of its own. |
| An untraceable `RWF_APPEND` goes into fresh zeros, or beyond a lowered end | A `pwrite` at that offset succeeds. The probe shows that both send the same request. |
| A temporary file is taken for the successor of a deleted file | Temporary files that outrun the link leave the lag bounded. Both jobs make identical calls. The safe rule was built, and failed four simulator tests. |

### Accepted by design, and not shown to be unfixable

`getcwd` is wrong for about 0.4 s after another mount's move. Its case is unchanged and passes, and the design lets no rename wait for it.
[An exact rule](working-directories.md#options) for running mounts is known, and was not built.

### Still open

| Bug | State |
|---|---|
| Old bytes or `EPERM` on a watcher that a new leader does not know yet, or of a file on another shard than the commit's coordinator | **Not agreed.** No attempt is recorded. The leader could delay such replies by one poll interval, and wait for the other shards. That was built afterwards: see the [third review](#third-review). The exemption of a queued writer that never asked for pages is a choice of cost, and has not been reviewed. |

## Replaced tests

### Tightened

Each of these passes in its stricter form. Two runs of the history checker on real processes passed too, but had no mixed or truncated read.

| Test | Weakness | Change |
|---|---|---|
| The history checker's `atomic-content` | It accepted a read that ended early at a page boundary even if no write overlapped it. So it missed a lost tail. | Such a read now fails if its version had already arrived. |
| `an_evicted_client_cannot_revive_a_file` | Without its former delay, the client could pause before it had sent the commit. | It pauses after each of 12 delays, and nothing may change after the eviction. |
| `failed_close_overwrites_later_save` | The `write` is now refused, so no `close` fails. | `later_save_outlasts_failed_close` fails one with full disks. |
| `a_store_undoes_no_edit_of_another_handle` | It was deleted, and its successor is only about overwrites. | `store_undoes_no_edit` also appends, truncates and punches holes. |
| `rejecting_firewall_hides_old_disk`, `suspended_peer_hides_old_disk`, `rollback_with_stale_peer` | Their waits grew, and the order of their faults changed. | The schedules of 0.3.0 are back as three further cases. |
| `a_site_collects_while_it_reaches_another_only_through_a_third` | A `sync` was added, which hid whether the site collects by itself. | It waits for one rewrite window instead. |
| `recovery_restores_no_version_under_an_unsaved_truncation` | It only counted the reported files. | It names the file again. |

### Weaker, because the product has changed

- `stat_splits_uncached_readv` required one version. In that form, 209 of 211 reads of 100 KB now mix versions. `seek_and_read_wait_for_each_other`
  and `read_mixes_versions` are weaker in the same way. That is an accepted cost, but it is not rare through an `O_RDWR` handle.
- A full site no longer catches up when another site deletes the file that fills it. Three tests now call `snapshot release` first.
- `restored_site_adopts_later_map` now expects a read-only site, where the site of 0.3.0 continued.
- `directories_of_root_unite_although_a_merge_precedes_one_chown` was dropped, and fails if restored. So `tar` as root at two sites can leave a conflict
  suffix. [No rule](bugs/merges/k19-union-limits.md) satisfies both it and `chown_of_root_member_locks_out_user`.
- `slow_node.rs` allows a shard to move twice. It was changed after a failure, but still detects a move back.

### Accepted

- The replacements of the excepted cases assert the stated outcomes. `read_beside_overwrite_has_whole_pages` uses 4 MiB where three
  of its predecessors had 128 MiB. It also passed once with 32 MiB.
- The other changes of `tests/cases`, and those of the tests of `client`, `admin`, `namespace`, `fsck`, the balancer, the write-ahead log and the simulated disk, keep their outcomes.
- `a_lost_log_is_remembered_across_starts` went with its mechanism. `emptied_site_is_not_founded_again` asserts the outcome.
- The oracle of `exposure_histories.rs` excuses only barriers that a call has removed. It runs 12 seeds by default, and had 16 at first. It has since lost
  two more excuses, and gained a workload of directory moves.
- `running_program_freezes_readers` accepts `ESTALE` while the program runs, never old bytes, and now requires the new bytes afterwards.
- `syncfs_skips_open_files` keeps its assertion, but is skipped without root, loop devices or Linux 6.18. `site_outage_kills_jobs` mounts with `hard`.
- `a_file_can_be_opened_again_after_its_commit_has_expired` sets the former default of `session_retention`.
- These are stricter than their predecessors: `a_local_unlink_holds_after_the_purge_log_expires`, `a_change_waits_for_the_refresh_of_each_watcher`,
  `preempted_reader_gets_no_zeros_beside_an_append` and `a_full_site_keeps_the_input_of_a_missing_file_although_a_third_site_holds_that_file`.
  The price of the last is that a full site stays full in more situations.

### Not reviewed

- The deleted unit tests of `store` (`attachment/`) and `fuse`, against their successors, and `mapping_claims.rs` beyond the names of its tests.
- The helpers of the `namespace` tests, `stream_handover.rs`, `mount_helper.rs`, `stored_cluster.rs` and the simulator's own changes.
- The imported scenarios with changed expectations, and whether the new planted bugs are caught.
- The new cases were not run against a planted bug.

## Third review

A third model, which had written none of this code, reviewed the later changes. These verdicts are model-reviewed.

| Test and commit | Verdict | Evidence |
|---|---|---|
| `only_the_writer_changes_a_fileset`, 72362942 | **Weaker, because the product has changed.** | It required that a later `mkdir` fails while accepted edits cannot be saved. Now the edits are discarded, and the `mkdir` succeeds. So a marker outside the fileset can appear without the data, as after a lost lock. [Write order](../docs/open-files.md#write-order) says so, and P3 only links to that. The old assertion cannot hold beside the fence. The test is stricter about the handle, whose `write_at` and `sync` must fail too. |
| The set-up of the popped join, 32b2834e | As strict | The observer pulls more sites, none of which has touched the names of the scenario. The second pull, which gives it only a part of the history, is unchanged. The first 200 seeds must still reach `crdt.join_popped`. |
| The commit checker, 283493b0 | As strict | It skips a planned version only if its shard has no commit at that timestamp. With a counter added, it skipped none of the 7,218 versions of the open-file seeds 100 to 199. `open_file_commit_sent_twice` and `open_file_evicted_edits_rebased` still fail within 20 seeds, although other checks find them first. |
| `allocation_that_outlasts_its_delegation_keeps_the_bytes_of_the_next_holder`, bcf5912e | As strict | Without `exclude_zeros` in `Node::write_back`, it fails on the saved content. It also still requires `UncertainStores`, which only the race causes. |
| `open_rejects_unsupported_format`, e9ac1e1a, and its counterpart for segments, 8195d385 | As strict | Version 2 has become valid, and each uses the next version. The stored clusters open version 1. |
| Incompressible test content, 8195d385 | As strict | The lengths, labels and limits are the same. A search of the tests that limit links or disks found no other whose outcome depends on the size of compressible content. So outside `chunks`, no test of lag, full disks or recovery points has compressed chunks of a relevant size. |
| `run_and_rows_keep_every_write_of_a_key_in_order`, 2209c33f | As strict | Its letters were tags of history rows, which a run refuses. The new keys have the same order and roles. |

### Refreshes at a new leader and on other shards

The fix 92482eb1 is accepted, from reading. A shard creates its refreshes when it prepares the commit, so a `Committed` report cannot precede them.
The timeout of `wait_for_other_shards` exceeds the 8 s after which a running watcher fences itself.

- A new leader registers a reported watch only after it has read the file, and that read waits for a prepared transaction. If that takes beyond the
  first 250 ms of the term, a reply can miss a watcher that has reached the leader in time. It was not reproduced.
- No test combines a change of leader with a commit on several shards.

### Large cuts, runs, frames and compression on real processes

No lost data and no wrong answer was found. The build was 90e86774, on tmpfs and on 4 cores of a busy machine. Two further runs with an upgrade passed on
1b7d5997 and 0ba7c4c7. So did the simulator's seeds 200 to 499 on the first build, and 1000 to 1159 on the second.

| Workload | Faults during the merge | Checks |
|---|---|---|
| 10 runs of two or three backlogs, each of 5,000 to 15,000 random calls through mounts and of races between the sites. Four began on 0.3.0, and were upgraded with a backlog | Kills, pauses, wiped disks, a restart of a whole site, and short partitions. One run had a relay, a drain, the loss and retirement of the origin, and an import | The origin's tree, contents and usage at the receiver; causal order through open descriptors and in snapshots taken during the merge; mappings; earlier snapshots and their restores; `fsck` |
| 5 runs of `catch-up` or `feed` with 150,000 calls, three of them with `--shared-paths` | Kills, pauses and wiped disks | Those of the benchmark |
| 133 files of 511 bytes to 3 MiB, with seven kinds of content, and random edits | Flipped bits in frames, frame tables and proofs, on two and on three replicas; a wiped third replica | Whole files and ranges at both sites |

One limit showed. If two replicas of a chunk have damage in different frames and the third is wiped, reads of ranges still succeed, but the site has no whole
replica. A read repairs only from its own site, so the site stays in that state until the scrub. If the other site loses its replicas too, its reads fail with `EIO`,
because nothing combines the intact frames of several replicas.

Seed 183 had once exceeded the simulator's 120 s of real time. It passes in 13 s of CPU time in the `dev` profile, and its profile is flat. It combines five sites
with a run for each step, parts of 64 bytes and a checkpoint for each 8 KiB. So a busy machine can explain the timeout, which did not recur.

## Fourth review

A fourth model, which had written none of this code, reviewed the changes after 90e86774. These verdicts are model-reviewed.

| Test and commit | Verdict | Evidence |
|---|---|---|
| `check_undone_move`, 1b7d5997 | As strict | The expected results are the same, and the old test also ran only one order. Without the added pull, one of 24 runs (four scripts, seeds 1 to 6) differs. It lacks the restriction of `d` below a directory with mode 700, at all sites alike, so it exposes nothing. No test covers that order. |
| `every_missing_or_truncated_row_is_found`, c143b313 | As strict | Only the new `SearchAccess` row may be missing, as it is in each upgraded store. Its truncation must still be found. |
| `copy_node` of the history model, be3df074 | Accepted, from reading | The model no longer reads a copied table before a checkpoint of all its rows. Neither does a replica: `complete_install` loads it only after one. No assertion has changed. |

### The mount, chunk disks, suspensions and racing moves on real processes

Two bugs were found, and each has a case: `retired_witness_hides_restore` ([a forked stream](restart-during-partition.md#a-wrong-first-version)) and
`returned_disk_prevents_start` (two disks of a node got the same segment number). The other runs found no lost data and no wrong answer. All were short, on tmpfs
and on 4 cores of a busy machine, with builds between abd64cba and e05fae8d. Distributed collection was tested on its branch.

| Workload | Faults | Checks |
|---|---|---|
| Random calls of three users through three mounts, also on open descriptors | Killed nodes, paused mounts | Each result equals that of a local directory |
| Concurrent walks, probes of absent names, appends, a counter under locks, and processes that are killed while they copy from mappings | The same | No time, name, mode, extended attribute or size is older than a call that has returned |
| Absent names that `clone`, a snapshot, a rename or a merge creates | None | The next lookup finds them |
| Three chunk disks for each node, one of only 24 MiB, after an upgrade from 0.3.0 with a missing replica | Kills during writes; swapped, emptied and absent disks; a deleted index | One node alone has all files |
| Distributed collection on five nodes for each site, with snapshots, clones and unlinked open files | Kills, pauses, wiped disks, an added node, partitions | The content of each file, snapshot and handle |
| 3,250 trees with random moves, `chmod` and `chown` at three sites, of which 1,000 began on 0.3.0 | Partitions | Convergence, `fsck`, and the readers of each file against those with 90e86774 |

The order of merges differs between runs, so this comparison is no proof. In 25 trees the new build admitted more readers, and in 11 of them a user who could not read
the file where it was written. Nine of those were inspected, and each falls under a [limit of the rule](../docs/semantics.md#private-directories) or has a racing `chown`.
Moves that 0.3.0 has made, and that are unmerged at the upgrade, get fewer restrictions in both builds: in 99 of 500 trees.

## Fifth review

A fifth model, which had written none of this code, read the remaining changes of tests after 90e86774. It ran none of them. These verdicts are model-reviewed.

| Test and commit | Verdict | Evidence |
|---|---|---|
| `a_full_origin_keeps_the_version_that_sync_waits_for`, 54e14805 | As strict | The write on the full disk now waits for collection, where it failed. The old assertion remains, and a new one requires that the other site has the whole version before that write returns. |
| `an_append_to_a_version_that_has_returned_from_another_site_waits_for_its_data`, 54e14805 | As strict | The stored 1 MiB is the write that now succeeds, and the comparison is still exact, so the large version must be gone. The later assertions are unchanged. |
| The model of references in the tests of collection, 54e14805 | As strict | No assertion has changed. Several markers replace the several scans, which no longer exist. The race with writers and crashes keeps its 20 seeds on four nodes, and adds them on nine. |
| The unit test of `ExpectedSpace`, 54e14805 | As strict, for a changed rule | The timeout, and the pass of compaction that started before the sweep, are still asserted. That a write fails at once if no snapshot holds data is no longer the rule. |
| The tests of suspensions, 2a345fd2 | Accepted | They were removed with their rule. The ledger tests are again those of 90e86774, and `restart_beside_cut_off_site` is still an expected failure. |
| `stolen_time_counts_against_the_median` and the test of reduced nodes, ac1f572c | Accepted | They were removed with their rule. The test of a slow node keeps both site sizes. It now also covers the topology shard, and allows one round only. |
| `starved_node_keeps_leadership`, 14398d27 | Stricter than its first draft | It has the same load and limit, waits 10 s instead of 60 s, and needs both the latency and the node's name in `status`. |
| The simulator's check of named snapshots, 9d095d4d | Accepted | It panicked on a documented refusal. Only `MetadataDiskFull` from a creation is now allowed, and no site may then have that snapshot. As in the other workloads, nothing checks that a disk was really full. |

## Sixth review: open files in 0.5.0

A model tester that had written none of this code reviewed the tests that were changed or deleted from bff79a5c to c9ac0786. These verdicts are model-reviewed.
They refer to two rules of those fixes. By the [rule on edits](kept-edits.md), an accepted edit is never dropped silently, and no marker or rename goes ahead without it.
By the [rule on rights](lost-locks.md), a mount accepts no edit under a delegation or lock that it may have lost.

The Rust tests were read and not run. The Python case was run in its old and new forms.

| Test | As strict? | Was the old test wrong? |
|---|---|---|
| `cancellation.rs`: `edits_are_abandoned_only_by_their_last_writer`, deleted | **Partly.** Its assertion that one writer's failure keeps the edits of another has no replacement in these commits. | It tested `abandon_edits`, which is gone. The discard after an unreported error contradicts the rule on edits, so the deletion is right. |
| `cancellation.rs`: `edits_are_discarded_once_all_writers_have_abandoned_them`, deleted | **No.** The rule lives on as "each handle has had an error, and all are closed" (`discard_unneeded_edits`). Neither new test has two writers of which only one is informed. Add that, with 1 and 2 informed handles. | Its row for 3 of 3 contradicts the rule on edits. The rows for 1 and 2 were right. |
| `failed_saves.rs`, `delegations.rs`, `main.rs` | Additions only. | No test changed. |
| `filesets.rs`: `only_the_writer_changes_a_fileset` | Yes, all assertions remain. But it now *requires* that a `mkdir` outside the fileset fails once with `EROFS`. | Yes by the rule on edits: a later change went ahead after a silent drop. |
| `locks.rs`: `an_evicted_client_cannot_commit` | Stricter, with the same final content. | Yes by the rule on rights: the job wrote before it closed the handle of the lost lock. The error's advice, "open the file again", is now incomplete: the old handle must be closed first. |
| `locks.rs`: `a_commit_that_names_a_released_holder_keeps_the_next_lock` | **Slightly weaker.** The lock and content assertions and `refusal_count > 0` remain. But the old test checked that a *waiting* `sync` of the holder does not get `LocksLost`. The new `sync` starts 30 s after the race, with nothing to save. And a commit that was lost on the blocked link can also count as a refusal. | No. It only needed the removed `abandon_edits`. |
| `outages.rs`: `any_number_of_queued_calls_is_refused_in_time` | **Slightly weaker.** `sync` had to fail; now `append` or `sync` must. `sync` still runs, and the time limit is unchanged. | Too narrow: by the rule on rights an append can now be refused without effect, and `sync` then has nothing to save. It could still require that `sync` fails after any accepted append. |
| `vfs/tests/mounts/fixture.rs` | The same: only a constructor. | No. |
| `former_writer_cannot_save_refused_edits.py` | Yes for the ordinary handover: the same assertion, and `other` is now always written. **But it no longer covers its name:** `pwrite` is refused at once, so no accepted edit exists. | It assumed that `pwrite` succeeds, and skipped `other` otherwise. Unchanged, it fails on c9ac0786 only for that reason. |

The path that the last case has lost still exists with `--force`. With `--force` and a `sync` in the new script, 0.4.0 passes, and c9ac0786 fails: the
creation of `other`, outside the fileset, gets `EROFS` (one run each). The rule on edits allows that, but it reverses the header's "its user can still save other
files". Add a `--force` variant that expects one error and then success.

## Seventh review: sync and lag in 0.5.0

Another model tester reviewed the tests that 48cddb42 has changed. These verdicts are model-reviewed. W is the rewrite window, and k is the ratio of the job's rate to that of the link.

The Rust tests were read and not run. Both Python cases ran in their old and new forms on c9ac0786, on a very busy machine.
None of the old lag tests was wrong for 0.4.0: they asserted its documented bound. The [safe rule for temporary files](completeness-from-rows.md#temporary-files) gives that bound up on purpose, so changing them is legitimate.
**But no replacement bounds the lag during the load with the production window of 30 s.**

| Test | As strict? | Was the old test wrong? |
|---|---|---|
| `replaced_versions.rs`: `temporary_files_that_outrun_the_link_delay_no_live_file_and_leave_the_lag_bounded` | **No.** The window is 3 s instead of 30 s, and the limit stays 75 s: 25 windows instead of 2.5. The documented bound, 3 k W with k = 6.7, is 60 s. The live file is now checked beside a tenth of the deleted data. | Superseded by that rule. |
| `periodic_syncs_beside_temporary_files_leave_the_lag_bounded` | **No.** The same, with k = 3.4: the documented bound is 30 s, so the limit of 75 s would miss a doubling. It still finds unbounded growth in its 150 s. | Superseded. |
| `overlapping_syncs_end_beside_temporary_files_and_renames_that_outrun_the_link` | **No.** Its only limit, the timeout of 120 s, is unchanged at a tenth of the window. It still shows that the calls end. | Superseded. |
| `sync_skips_the_files_of_temporary_directories_…`, renamed | **No.** The limit of 60 s is unchanged at a tenth of the window; 3 k W is 38 s. It checks its new name only through that time. | Yes: skipping by equal names is the series rule, which loses data. |
| `data-sync/src/tests.rs`: `only_a_later_discard_of_its_series_replaces_a_deleted_version`, replaced by `a_later_temporary_file_does_not_replace_a_deleted_version` | Yes. It asserts the exact fetch list for equal classes and sizes, the hardest input. The other rows have lost their meaning. | Yes: two of its rows required the loss of `temporary_file_hides_lost_step`. |
| `a_deleted_version_is_needed_if_its_user_creates_a_file_within_the_window`, `a_large_deleted_version_is_skipped_…` | The same assertions; only the helper's arguments changed. | No. |
| `a_manual_snapshot_stays_pending_and_delays_sync_unless_the_origin_has_freed_it` | **Slightly weaker.** The assertions are equal, but the flags now come from the fixture's `find_missing_versions`. The production code, `Queue::find_missing_versions` and `record_unobtainable`, is not run by it. | No. The code has moved. |
| The fixture's `change_file` | It passes `discarded: None`, so all but one test of this file run the path for operations of 0.4.0, not that for named discards. Each `Unlink` now has a context. | No. |
| `periodic_syncs_beside_temporary_files.py` | **No.** The load is 80 s instead of 170 s, and the lag is not checked during it. A site that makes no progress until the job ends would pass, so it no longer tests its purpose: that repeated calls do not make the lag grow without bound. It is stricter in that all 80 calls must succeed. | Superseded. The old form fails (91 s after 120 s), and the new one passes. |
| `scratch_files_delay_live_data.py` | The same for the live file (30 s). **No** for the lag: it is only checked after the job, and the run ends before the lag has peaked. | Superseded. The old form fails (84 s). The new one passed once, and once raised `TypeError` on a `null` lag under overload; the old form has the same line. |

The reviewer asked for these additions:

- Lower the three limits of the simulated tests to the documented 3 k W.
- One test with the window of 30 s that asserts the documented bound during the load. I ran 256 KiB five times a second on 5 Mbit/s (k = 2.1) for 400 s, with a `sync` after each pause of 20 s.
  The sampled lag peaked at 145 s (bound 189 s), each `sync` took 27 to 87 s, and the lag was gone 31 s after the job. So the bound holds, but 4 of 5 calls exceeded the default timeout of 60 s.

## Eighth review: merges, restores and second histories in 0.5.0

A further model tester read the tests that were changed from c9ac0786 to f4ce05be. No test was deleted. These verdicts are model-reviewed.

| Test | As strict? | Was the old test wrong? |
|---|---|---|
| admin interrupted_copies.rs `a_restoration_loses_and_exposes_nothing_at_any_step` (58394fa2) | **No.** `quota > 1 \|\|` removes the bound altogether for the only realistic quota, `count_bytes(new)`. The commit says "documented bound", but none is asserted. | Stricter than docs/filesets.md, which allows a small overshoot. But the commit itself attributes the failure to the open bug `clone_overshoots_quota`, so the test had found that bug. Assert quota + the sizes of the simultaneous calls, or keep the exact bound as an expected failure. |
| admin fallbacks.rs `restricted_content_leaves_a_concurrent_version_unchanged` | Nearly. The final assertions are unchanged, but an added `chmod f 644` sets the mode that they expect, and nothing asserts 600 before it. | Yes: it expected a racing chmod to publish a write. Add the assertion of 600. |
| namespace exposure.rs `pull_from_all` | **Slightly weaker** for all its callers: the new 500 ms sleep lets a restriction that is published after the merge pass for one that is applied in it. The documents promise "No site shows the object without the restriction". | Only for the backup races, whose link now comes later. Sleep only in those. |
| server partial_faults.rs `peers_adopt_the_reports_of_a_site_whose_terms_have_gone_back` | Same assertion, weaker setup: 15 single restarts, and nothing checks that the topology term has risen. | No. Behaviour changed: a backup from before a whole-site restart is now refused although it lacks no write. That is deliberate, but no test of this file asserts it. Assert the term. |
| store site_failures.rs `..._while_every_holder_of_its_lost_history_is_cut_off` | Stricter: the emptied site is refused at once. | Not wrong; superseded by the start record. |
| store site_failures.rs `..._layout_from_before_an_addition_sends_nothing` | Yes. It now expects a refusal, and the old assertion has moved to `a_restarted_site_whose_layout_lacks_an_added_site_sends_nothing`. That one does not check "sends nothing": it lacks the `read_counter` assertion. | Not wrong; superseded. |
| cases backup_races.py and four `backup_keeps_write_*` | Stricter: exactly one suffixed link, which survives the second rotation. | Yes, they asserted the loss. |
| admin replaced_versions.rs, restorations.rs; the other hunks of exposure.rs and site_failures.rs | Additions only. | - |
| expected-failures.txt, extended.txt | Each `+` line of expected-failures.txt has a matching `-` line (sorted), so no failure is newly expected. The removed names were not run here. | - |

Gap: `races_merge_equally_across_upgrade` stops the whole cluster to upgrade, so it is no rolling upgrade under load.

## Two further cases that changed for 0.5.0

| Case | Change | Review |
|---|---|---|
| `outage_fences_only_mapping` | The `write` precedes the outage of 16 s, where it followed it. The assertions are the same | By a model that did not write it: the old case required an edit under a delegation that may have ended, which is now forbidden. It is as strict for the mapping |
| `returned_node_verifies_accepted_loss` | A backup from before a restart is now refused at once, so the old set-up ended in `EROFS`. The backup is now of paused nodes, and a refusal counts as right, since the site has lost a write | Not reviewed. It is weaker: only about half of the runs get past the refusal, and the cause of that variation was not traced |

## Ninth review: the speed changes in 0.5.0

A model that had written none of this code read the tests that were changed from 5ddbb165 to 23cd0842, and ran none. No test was deleted. These verdicts are model-reviewed.

| Test and commit | As strict? | Was the old test wrong? |
|---|---|---|
| The storage model's `ErrorAfterWrite`, removed in efd8884a | **Partly.** Failures are as frequent, but no random sequence now recovers from a checkpoint that has returned an error. `retry_is_right_even_if_the_failed_checkpoint_has_replaced_the_manifest` covers that on the real engine, in one sequence without `clear`, `discard_range` or a compaction. | It showed a failed checkpoint to readers, which `Directory::commit` never does. Its half for recovery was right. |
| `sliding_retention_rewrites_each_history_row_rarely`, a8f0a04b | **Weaker for files:** 80 instead of 32. Stricter for bytes: 70 MB written instead of 130, and 6 MB stored instead of 12. | No. A family now [keeps up to 64 history files](history-expiry.md#decisions) on purpose, and 80 still finds unbounded growth. |
| The new tests of drafts in `overlapped_merges.rs`, rewritten in 0031504e | **Slightly weaker in its check.** A lost link showed in the final count, while a lost `chmod` is hidden by the next one of that file. It now checks both sites. After this review, its calls set the mode and the mtime in turns, and each reply must show both. Both tests fail if outdated drafts are kept. | Its records grew too large for drafts. |
| The new `calls_with_priority_do_not_stop_merges`, 28e39119 | Yes. The loop now ends at 100 calls, at which the assertion fails. | It could run forever instead of failing. |
| The planted bugs `chunk_acknowledged_before_fsync` and `open_file_evicted_edits_rebased` | Yes. Each returns at the same point of its function. | The code around them has moved. |
| The simulator's probes and request delay; the fixtures of the chunk, client, ledger and storage tests | Yes. They are additions that are off by default, or changes of signatures. No threshold or seed has changed. | - |
| `expected-failures.txt` | Stricter: five names are removed, and none is added. | - |

## The test of a filter that exposed a write

`race_of_a_file_between_equal_barriers_reads_no_ownerships` was written with a filter of file races, and required that filter. The filter let a `chmod` before the merge's commit expose a write, and was removed. The
test now covers only open directories. A model that wrote neither change read both. The test bounds a cost, so no check of a result was lost, and the same commit adds one for the exposure.

## Tenth review: the last fixes of 0.5.0

A model that had written none of this code read the changes from ac2957fb to d329a5a7, and ran nothing. No test was deleted. These verdicts are model-reviewed.

| Test | As strict? | Was the old test wrong? |
|---|---|---|
| The mode `sudden` of `tests/stress/file-data` | **No.** It exempts 352 of 2,201 versions, which is more than the race needs. Any overlapping call of a survivor in the directory counts as ending them, even a `chmod`, a `link`, a skipped call or one on another name. Only a call that can end a version under that name should count. The markers also add two creations to each operation. | Yes: a merge can come between `stat` and the call. That this caused the 4 failures of 26 runs is likely, but not shown. |
| The directory locks of that load | Yes. Sites still race, and each round already had one thread for each site and directory. | Yes: two writers of one site mix their bytes on a local disk too. |
| `the_lag_covers_a_write_after_a_clock_is_set_back_and_all_nodes_restart` | **Partly.** The bounds are equal, but are checked once after the heal, and not three times in the partition. There it now requires that the lag is unknown. | No. It is superseded: P2 allows `null`, and the number could be too small. |
| `check_dependent_change` | Yes. It requires `SiteRefused` for exactly two of the eight restored seeds, and keeps the final assertion. Seeds 3 and 7 still make their change after the restore. | No. The site is now refused earlier. |
| `a_deleted_version_is_needed_if_its_user_creates_a_file_within_the_window`, now `…_if_any_user_…` | Yes. One row is inverted, and the row outside the window is unchanged. | Yes: that row required the loss of a file whose successor has another owner. |
| `a_full_site_evicts_the_oldest_versions_only_if_that_makes_room` | Stricter: the same five inputs give indices in place of counts, and a sixth has a kept version. | No. The signature has changed. |
| The quota bounds of `interrupted_copies.rs` | Stricter: every restoration, and each step of a clone, has a bound. That settles the objection of the eighth review. | It was too weak. |
| `a_full_site_keeps_a_fallback_whose_backup_is_replaced_below_a_renamed_ancestor`, `slow_disk.c`, `sendfile_outlasts_timeout_in_outage` | Stricter: the first is no longer ignored, the second delays the log too, and the third has a further variant. | The mock missed the log. |
| `temporary_read_errors_erase_site`, the planted bug `recovery_full_site_spares_nothing`, the unit test in `barriers.rs` | Yes. Only an import guard and signatures have changed. | No. |
| `adjacent_protocols_run_together`, since 273e06c7 | Yes. Only its docstring has changed. It now runs the real 0.4.0 beside this release. | No. |
| `restored_shard_ships_effect_without_cause`, since 273e06c7 | Yes. Its two new parameters are off by default, and only the cases of the idle and the ended mount set them. | No. |

Two further model reviewers read the tests that later fixes changed. All are as strict as before.

| Test | Why it changed |
|---|---|
| `writer_that_has_opened_the_directory_too_publishes_its_own_write` | It expected a restriction although the writer's own `chmod` had published the file. Two other tests keep the restricting side. |
| `terminated_mount_denies_effect` | It did not wait until the nodes had stopped. |
| `daemon_stores_escape_lock`, and the tests of `cycles.rs` | The first shares its body with a new case. The others follow the removal of cycles beside idle cores. |
| `a_reader_displaces_only_a_sole_write_only_handle` | It was removed with its reverted mechanism. |
| `every_missing_or_truncated_row_is_found`, and the listing of an exported client | `FormerAccess` rows are released by time, so `fsck` cannot miss one. Each export now has a revocation list. |
| The `sudden` checker | Only calls that can end the version's name now exempt it, which meets the objection above. Failed calls still count. |

### Bugs that were called unfixable

| Case | Verdict, by reading |
|---|---|
| `resumed_mount_refuses_fchmod_of_new_owner` | **Agreed,** unless a dead mount may block writers for good, or `default_permissions` goes. The kernel refuses before any request. The error has no effect, and an `fstat` ends it. |
| `squashed_root_cannot_watch_outside_pid_namespace` | **Not agreed.** No exact answer is possible, but the leak can be closed. `read_required_access` could require read permission of an unidentified caller, as it already requires access to FIFOs and sockets. That caller's `stat` of an unreadable file would then fail, which is a clear error without effect. `access(W_OK)` would stay wrong. It was [tried later](kernel-limits.md#squashed-root-passes-access-and-can-watch). |
| `read_only_file_is_reported_writable` | **Not agreed.** Its entry shows a cost, and no attempt. The fix for snapshots would work for tags and filesets too, and a slow fix counts. Only callers that the mount cannot trace are beyond it. |

### Promises that became weaker

| Page | Change |
|---|---|
| filesets.md | The overshoot of an eighth is now for each mount, and of the room of 1 s earlier, not 0.5 s. A restoration can exceed a quota by the size of a hard-linked file, and an interrupted one leaves that excess. |
| promises.md, P2 | The exception for a successor with another name no longer requires that it took over 30 s. Its condition on the owner is gone, which is stronger. |
| promises.md, a stopped mount | "Later ones do not wait" is gone. A write on another shard can wait a third of 250 ms longer. |
| open-files.md | A new leader can wait up to 10 s for a mount with thousands of open files, against the 2 s of P1. A lost lock also fences the stores of unrelated programs of its user and of root. |
| recovery-points.md | The lag is `null` after a cut-off site has restarted, even with right clocks. A full site evicts less. |
| runbooks.md | The reserve of a metadata disk can exceed the size of its metadata, and deletions can still fail without it. |
| snapshots.md | Other users can lose access to a public file of a snapshot. A repeated restoration no longer widens the subdirectories that it has restricted. |
| known-issues.md | The row for the lost versions of `sudden` was removed on the evidence of the weaker check above. It is back, and the check is [stricter](bugs/sync-and-lag/random-load-blames-merged-versions.md#a-stricter-check). |

The first row and the last stand in for a fix. The others are costs of fixes, or more exact wording.

The review also corrected the manual. The README, the changelog and semantics.md said or implied that a write which races an opening is always restricted.
The changelog omitted two fixes that need protocol 5, and the loss of core dumps. One known issue was listed twice, and that of the old `fsck` was outdated.

## Eleventh review: the bug round after 7bf2f39c

A model that had written none of this code read the changes from 7bf2f39c to cec9aadc, and ran none of these tests. No test was deleted, and each case that left
`expected-failures.txt` keeps its assertion. These verdicts are model-reviewed.

| Test | As strict? | Was the old test wrong? |
|---|---|---|
| `follower_reads_prefix`, 7298e8f2 | Yes. It excuses only the last token, and only if that is an unconfirmed append of the reader's own mount, overlaps a kill of that mount and is absent from the final file. | Yes: a reader sees its mount's unsaved appends, which a later kill may lose. |
| `interrupted_lock_is_free`, 0e36341e | Yes without `--ignore-timing`: the same waits fail, some under another name. CI gives that option, so it now passes a wait of which one recorded holder covers over 1 s. That can hide one leaked lock in the other second, and an `unlock` that the product delays. | Yes: it reported a slow holder as a leaked lock, against the option. |
| `fill_chunk_disk` of `unsavable_files.py` | Yes. It still requires `ENOSPC`, and only its clean-up accepts a missing probe. | Yes: the creation can get the refusal. |
| `move_undone_before_upgrade_exposes_write` | Yes. The partition now lasts through the upgrade, and the assertion is unchanged. With 0.4.0 as the previous release, neither it nor `staged_upgrade_exposes_private_write` can show its original bug. | Yes: its set-up relied on a delay. |
| `ManualCluster` | Yes. It also runs `site create` for an earlier release, and ignores a failure only there. | Yes: 0.4.0 needs that command. |
| `assert_collected` | Yes. The new `FormerName` rows may stay for one rewrite window, like touches, and must then be gone. | No. The rows are new. |
| `check_steps` of `exposure.rs`, and the mode `sudden` | Stricter: the first also runs `fsck`, and the second requires that the survivors accept a change. | No. |
| `late_rewrites.py`, `overlapping_copy_restricts_public_file`, `replaced_backup_loses_write_of_cut_off_site`, `restored_site_adopts_map_of_added_node`, `sync_fails_behind_documented_firewall`, `mapped_page.rs` | Yes. New cases share their bodies, and the defaults give the former steps. | No. |
| `a_new_leader_waits_while_a_holder_keeps_reporting_watches`, the oracle of `crdt`, the planted bug `open_file_unlock_commits_nothing` | Yes. Only signatures and a variant have changed. | No. |

### Promises that became weaker in that round

limits.md is unchanged.

| Page | Change |
|---|---|
| promises.md, P2, and recovery-points.md | One rename of a directory is no longer excepted. But the new exception also covers two renames of the file itself, which the old text protected. Only the last rename counts as an opening. |
| semantics.md | A site that has opened a union does not count it as private while another site's write restricts it. An equal `chmod` lifts such a restriction even before it arrives. |
| recovery-points.md | After a restart of a site, the lag is `null` until it has a report of every other site, not of one. |
| open-files.md | A deleted file that is being rewritten can reappear empty. On full disks, other mounts wait for a released range of a mapped file, and the release can outlast the call timeout. A stalled file fails the changes of more users. |
| snapshots.md | A `chmod` protects an earlier version through at most 15 renames, and such a read needs all shards. |

The first row stands in for a fix, and has a case that is expected to fail. The others are costs of fixes.

## Twelfth review: the last changes of that round

A model that had written none of this code read these changes. It ran only the first test, which passed. These verdicts are model-reviewed.

| Test | As strict? | Was the old test wrong? |
|---|---|---|
| `stat_splits_uncached_readv`, cff4eaee | Yes. The number and size of the buffers and the assertion are unchanged. No buffer crosses a page boundary now, so the case says nothing of one that does. | Yes: P3 lets a read beside an overwrite mix versions, and the kernel can split such a buffer between two requests. |
| The copy of `file_data_stress.py`, 90d09307 | The checks are unchanged, but the load is slightly weaker. It ignores the count that `copy_file_range` returns. So a short copy is no longer completed, has a size that no version has, and its bytes go unchecked. | Yes: only one call copies from one version, and the check identifies a version by its size. That this caused the failure of seed 4509 rests on its log. |
| `a_deferred_release_ends_with_the_last_mapping`, de21ffe4 and 78ca39b1 | Yes. It still requires an exact result of the release, now success instead of `ENOSPC`. The next holder must still get the lock, `ledger` must stay unchanged, and its `sync` must fail. | No. The product has changed: the deferred lock belongs to the buffer, so the handle has none to release. |
