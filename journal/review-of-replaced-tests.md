# Review of the replaced tests, and of the bugs called unfixable

A model that had written none of the code made both reviews, mostly by reading. It compared the tests with those of release 0.3.0.
**The fixes that it proposes were not built.**

## Bugs called unfixable

The question was whether a real attempt has shown that no fix is possible. A fix that is slow or hard counts as a fix, and so does a
clear error without effect. The rows are those of the first three tables of the [known issues](../docs/known-issues.md).

### Agreed

| Bug | Reason |
|---|---|
| A store is lost before Linux 6.2 | [It shows on ext4](lost-stores.md) in 5 of 5 runs, and the mount cannot exclude the kernel's write-back. |
| Squashed root passes `access`, or can watch, in a searchable directory or from another PID namespace | [Both mount modes were probed](kernel-limits.md). No request tells those calls from permitted ones. |
| `syncfs` on a mount of another user than root, or on a kernel that sends no request | Only a commit of each `write` remains, which exposes partial rewrites. |
| `fstat` and mappings of a reader beside a writer or a running program of its mount | One kernel inode has one size and one page cache. |
| The offset after an append, beside another mount's unsaved append | The kernel computes it before any request, and [three attempts](bugs/open-files/append-offset-misses-other-mount.md) failed. |
| A conflict copy has an overwritten version | [`rm f` is also how a user keeps the copy](bugs/merges/overwritten-version-remains.md). |

Three further rows were accepted earlier, and only their new cases were reviewed: the rescued scratch file, the revoked certificate and the restored shard.

### Not agreed

| Bug | Objection | Proposed fix |
|---|---|---|
| A job deletes a file, and then writes its successor at another path | No attempt is recorded. P2 lists it as an exception. | The origin cannot know the successor, but need not. Count a discarded version that the site lacks as a predecessor of every creation of the next 30 s. That ships temporary files. Narrowing it to creations by the same uid or process session would ship fewer. |
| A deleted file returns after 30 days | [The rejected error](bugs/open-files/k13-deleted-file-returns-after-lease.md) was one for every purged file. | The leader can tell that the handle's last location check is older than the purge log. Only then, fail the save with `ESTALE`. |
| An untraceable `RWF_APPEND` overwrites an append | The flag is invisible, but the dangerous request is not. | Fail a write of an untraceable caller that starts at the kernel's size while the file is longer, and correct that size. A `pwrite` at that offset would fail once too. The limit of four mounts is a choice. |
| `syncfs` on a mount of root, on Linux 7.3 | `fuseblk` worked in the probe, and was rejected for the name of the type. | Use it where the kernel needs it. |
| `read` beside a writer or a running program of its mount | Both cases assert only what `read` returns, and a READ names its handle. The attempts omit direct I/O. | From Linux 6.6, give read-only handles `FOPEN_DIRECT_IO`, and answer from the current version. They lose the page cache, and `fstat` stays wrong. |
| Zeros after the former end of a file | The cause is [called probable](open-file-layer.md), and has no probe. | The same direct I/O, with which the kernel pads no reply. |
| A lease outlasts a stopped mount or clock | Both cases pass with `--no-cache`. | No fix with a cache is known. So this is a cost that was accepted for speed. |
| A 32-bit program of squashed root passes `access` | Only the numbers of its system calls differ. | Select their table by the ELF class of `/proc/PID/exe`. |
| Old bytes in a mapping, `EPERM` of `fchmod` or a wrong offset, beside more than four mounts or after a merge | A commit waits for up to four mounts, so the mechanism exists. | Wait for all of them, and in merges too. It slows commits. |
| `getcwd` gives an old path | [An exact rule](working-directories.md#options) is known, and was not built. | Let a rename wait for the mounts that hold the directory, for a bounded time. |
| A removed directory shows old attributes through `O_PATH` | Leases for it were not built. | Return `ESTALE` once the record is purged, in place of the last attributes. The row's other trigger has a passing case, `removed_directory_differs_between_mounts`. |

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
- The oracle of `exposure_histories.rs` excuses only barriers that a call has removed. It runs 12 seeds by default, and had 16 at first.

### Not reviewed

- The deleted unit tests of `store` (`attachment/`) and `fuse`, against their successors, and `mapping_claims.rs` beyond the names of its tests.
- The helpers of the `namespace` tests, `stream_handover.rs`, `mount_helper.rs`, `stored_cluster.rs` and the simulator's own changes.
- The imported scenarios with changed expectations, and whether the new planted bugs are caught.
- The new cases were not run against a planted bug.
