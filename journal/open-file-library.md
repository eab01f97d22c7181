# Open files in the client library

## Problem

Several mounts buffered edits of one file, and rebased them on each other's commits. Truncations, appends and mapped pages
each needed their own rule for that, and about half of the known bugs were in those rules. `client/src/open_file/` accepts
an edit only under the file's delegation. Its module header lists the invariants.

## Decisions

Only the chosen options were built, so the reasons against the others are arguments, not measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Writes from other threads | The editor's state is behind a mutex. Another thread may add to the open chunk of a file that already has edits. | A second buffer in front of the editor copies each byte twice. |
| The disposition of a commit | It is chosen when the call is sent, from the state of each buffer. So concurrent closes share a transaction, and an edit during the upload keeps the delegation. | If the caller chooses, only the file that started a transaction is returned. |
| A stalled file | A probe confirms the delegation and stores the chunks. The file then joins the common transaction again. | A transaction of its own would, after an outage, commit files that were written in turn one by one. |
| One clock for mtimes | The client estimates the nodes' time from replies, and each request names a time that the node must exceed. | With the host's clock for everything, one wrong host sets the times of shared directories. |
| An open from the cache | It sends nothing. The lease covers the file until its watch is reported, 10 ms later. A recall of that lease starts the watch before it is acknowledged. | At first that recall only dropped the pages. The kernel then kept the old owner, and the experiment `new_owner` failed. |
| A write-back while uploads fail | It is accepted, because the page is the only copy of its stores. | Refusing it bounds the memory, but loses the stores. |

## Results

With the new `File` in place of the former one, 185 of 202 client tests passed in their only run. In that run, in virtual
time, 64 clients that append to one log and sync completed at least half as many appends as 4, and none failed.
Most of the 17 failures assert an order that only rebasing gives. These were defects:

- An edit did not first save the edits that its client had made through a handle of a kept conflict copy.
- A holder with one stored lock sent each further lock to the leader: 100 log writes instead of 3.
- The release of a lock on a fenced file reported success.
- A client that was paused while it waited for a delegation failed with `Unavailable`.
- An open whose future was not polled blocked the other writers of its file.

Each has a fix, but those tests were not run again.

## Open points

- **The rule for outdated handles refuses too much.** A viewer's lock moves an idle editor of the same mount to another
  site's version, and the editor's save then gets `ESTALE`. Release 0.3.0 saves it as a second version. About 13 cases
  expect that, such as `lock_of_reader_drops_remote_version` and `rereading_writers_of_one_site_fork`. Either replace them,
  or change `Handles::permit_move` and `Handles::check_edit`. If the lock of a read-only handle moved the buffer only as
  a read does, the editor could save, but the viewer would read the older version under its lock.
- `cold_reader_gets_zeros_from_own_mount` and `two_truncations_wait_for_each_other` did not end in the first run on a
  mount. The causes were not examined.
- `locked_overwrite_splits_own_site`, `shared_sqlite_lock_leaves_conflict_copy` and `equal_save_forks_later_local_write`
  leave a conflict copy. `truncation_fails_on_full_disk` gets `ENOSPC`, probably because a truncation to zero waits for the
  failed uploads of the bytes that it removes. `write_precedes_mapped_stores` was not examined.
- `revival_drops_mapping_claim` and `unsavable_file_fails_other_mappings` assert former mechanisms, and need replacements.
- A store to a mapping on a host whose root is squashed still clears set-id bits (`set_id_bits_differ_after_edit`). A commit
  keeps them by `CAP_FSETID`, and needs a flag for stores instead. `deleted_file_returns_beside_copy` is unchanged.
- A process that only locks a file does not acquire the delegation again after a recall, so each lock costs a log write.
- The mount's `hard` option and its restart have only their hooks: `ClientTimeouts` and `Client::set_holder_id`.
- The client's tests, `Client::open_file` and `docs/client-library.md` still use the former `File`.
