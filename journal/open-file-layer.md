# The open-file layer of a mount (`crates/vfs`)

The old layer guessed what the kernel was doing from timers and `/proc`, and could only be tested on a real mount. The new one knows
the kernel through the trait `Kernel`, and its rules K1 to K15 are defined in `crates/vfs/src/lib.rs`. A mount uses it only with
`PANDOFS_OPEN_FILES=delegations`, because of the [open points](#open-points).

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Structure | Small state machines for sizes, pages and readers, with async drivers on the event loop | The prototype's blocking handlers, which cannot run in virtual time |
| When has a write returned? | When its thread sends another request, the next edit arrives, or the mount gets the inode lock | Always taking the lock, which costs a control call in each `close` |
| Pages of a closed file | Their version is recorded. At `FORGET`, they are invalidated before the record goes, because a `FORGET` can be partial | Omitting `FOPEN_KEEP_CACHE`: the kernel drops the pages after the reply, and a second open can overtake that |
| A second mount's writable mapping | Allowed, since [the lost stores](lost-stores.md) are a kernel bug | Refusing its write-backs, which would corrupt SQLite's shared memory |

**A wrong guess.** A truncation first counted as running only during its edit. The commit of a truncation by path then collected the
stores of its own node, whose write-backs the kernel holds back, and `truncation_by_path_deadlocks_mount` hung. It now counts for the whole request.

## Open points

These are from single runs on a busy machine with Linux 7.3. Of 110 quick cases that pass on the old layer, 8 failed, and 3 of those
asserted an old mechanism. Of 40 such extended cases, 9 failed. Six extended cases that are expected to fail passed.

| Cases | State |
|---|---|
| `read_is_cut_at_other_size`, `seek_and_read_wait_for_each_other` | A read beside a rewrite with another size can have the bytes of one version and the length of another: 91 of 3,765 reads in the second case, none with zeros. Compare with ext4 before deciding between a fix and a replacement. |
| `edit_racing_delete_is_lost` | The wait has moved from `close` to `write`, so the delete probably follows the save. The case must race the `write`. Not confirmed. |
| `failed_truncation_cuts_later_save`, `failed_truncation_cuts_restored_file`, `unsavable_file_fails_other_users`, and the expected failures `failed_truncation_outlasts_partition` and `pending_truncation_blocks_retirement` | Their setup needs a write to unreachable data to succeed. It now gives `EIO`, so they need replacements. |
| `random_edits_keep_unread_version`, `append_lets_editor_drop_remote_version`, `moved_editor_drops_remote_version`, `moved_writer_disturbs_lock_holder`, `viewer_lock_blends_longer_version` | `ESTALE` for an outdated handle: see [the library](open-file-library.md). |
| `truncation_fails_on_full_disk` | The truncation gives `ENOSPC`. |
| `reader_misses_mapped_stores` | The reader got the last commit after 5 s. |
| `busy_appends_crawl_after_truncation` | One second had 960 appends against a limit of 1,053, beside a build on the same cores. Not repeated. |
| `cold_reader_gets_zeros_from_own_mount`, `two_truncations_wait_for_each_other` | They hung before the fix above, and were not repeated. |
| `failover_fences_mapping_under_flock` | It asserts that a claim is lost. A version that expects both mappings to work passes. |

- `read_beside_overwrite_has_whole_pages` passes, but took 112 s where it needs about 25. A variant probably starves its reader or writer.
- `idle_editor_freezes_readers` and `running_program_freezes_readers` still fail, because a node has one page cache.
- The tests in `crates/vfs/tests` have not been run with single rules removed, so it is unknown which rules they check.
- All requests go through the event loop. No FUSE thread uses `SharedFile` yet.
- `status` does not name a holder that blocks others, although nodes serve `ListBlockingHolders`.
