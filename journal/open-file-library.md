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

## Outdated handles

The kernel has one page cache for all handles of a file. So a lock that must show another site's version moves them all, and the
writable ones become *outdated*. The first design refused their edits without a lock (`ESTALE`). On a mount, 13 cases that
[release 0.3.0](remote-version-views.md) passes then failed: any viewer's lock made an idle editor lose its save.

| Option | Result |
|---|---|
| Refuse the edit | Built first. It is safe, but the 13 cases fail. |
| Let only the lock of a writable handle move the file | Not built. A viewer would read the older version under its lock, which 0.3.0 promises not to do. |
| Apply the edit to the new version, and keep that as a copy | Not built. It loses nothing, but the editor's result blends two versions. |
| Give the editor a buffer of its own | Not built. It would not read its own writes, and would wait for a delegation whose return needs the inode lock that its write holds. |
| Move back at the last unlock | Not built. It is the simplest safe moment, but the viewer would see the file go back in time although nobody has written. |
| **Move back at the edit** | Chosen. The 13 cases pass, two of them with `ESTALE` in place of `EIO` as the permitted error. |

The move back is an ordinary change of base under the delegation, with one difficulty. During a cached write or a truncation, the
kernel cannot write back dirty pages, and those have the bytes of the other version. Release 0.3.0 searched `/proc` for mappings. Now
the edit is refused if the kernel has any page that can be dirty, and those pages are dropped at each unlock and `close` while a
handle can move back. So `ESTALE` remains if a process reads without a lock, and still has the file open (`used_handle_refuses_save`).

A move back always counts as an edit, even for a `fallocate` without effect. Otherwise readers would get bytes that no version has.

Two more rules replace `/proc`:

- A buffer with an outdated handle has no attribute lease. The kernel then names the handle in a `GETATTR` before each `read` and
  `SEEK_END`, which tells that its offsets refer to the new version.
- That request cannot tell `read` from `SEEK_END`, so it does not make a lock holder current. It drops the pages instead, and a
  `READ` follows if it was a read. `SEEK_END` holds the inode lock, so its drop times out, once for each handle.

A write-back names only one of the mapped handles. So a store keeps the other site's version if any mappable handle was open at the
move. In 0.3.0 only the named handle counted, which spares a conflict copy, but can drop a version that the storing process has not read.

One wrong guess lost a version in `locked_seek_outside_pid_namespace`: the snapshot with which the mount masks a cached write counted as a
read under the lock. It had been harmless while the verdict on an edit was taken before that snapshot.

## Defects that the switch found

| Symptom | Cause | Fix |
|---|---|---|
| A marker was saved before an earlier store to a stalled file | A store got its edit number at its write-back, after the marker's. | It gets the number of the file's last commit. With the number 0, a barrier could never end beside a busy mapping. A barrier also waits for a truncation that waits for data, because that blocks the write-backs. |
| An evicted holder truncated a file under the next holder's lock | It released its lock by itself, and so had no lock to lose when it learnt of the eviction. | A release needs a confirmed delegation too. That costs a round trip if the last confirmation is older than 2 s. |
| A counter under `flock` lost increments after an eviction | The stores under a lock that the holder had granted itself were left to the return of the delegation, however late. And a new lock was granted before the pages of the evicted buffer were gone. | Those stores are committed 0.5 s after the release, as in 0.3.0, and a lock waits for the pages. A commit at each release would cost SQLite a log write for each lock. |
| `close` timed out while another site saved the file in a loop | A commit waited for the latest refresh of each watcher, and each merge sent a later one. | It waits only for those that exist when it ends. |
| A mapping faulted on a page that another mount had saved | A mount that waited for the delegation got no refresh, or answered it at once. | That holds only for a mount that waits to write, and has no reader. The faults fell from 498 of 1,652 accesses to 1 of 2,145. That one followed a mount's first open, which started no watch. |
| An equal save made an unrelated later append leave a conflict copy | The duty to keep the base passed to the next commit of any handle. | The duty ends when another client replaces that base, and the handle stays outdated until a commit has really kept one. Leaving the duty to that handle alone lost a version (`equal_save_lets_editor_drop_unread_version`). |
| A truncation failed on full disks | It waited for the failed uploads of the bytes that it removes. | It waits for no upload. |
| Two handles of a kept conflict copy fenced each other | One edited under the delegation of its former inode. | The first edit after a change of inode waits for a confirmation. |
| A paused client's edit failed with `Unavailable` | The pause counted as silence of the nodes. Repeating the call failed at once, in the refusal period that the first had started. | A pause of the client extends the deadline of a call that has no request id. |
| After one recall, each lock cost a log write | Only reads and edits acquired the delegation. One that is granted soon after another client's lock grants no locks. | After 16 uncontended changes, the client asks for a new delegation. Each failure doubles that number, because a renewal drops the pages. In virtual time, 200 lock cycles then cost no log write, against 400. |

## Open points

- If two clients hold the delegations of a file and of its conflict copy when a user keeps that copy, the first is not told. Its
  next edits are saved as a conflict copy, and it gets `EIO`. This follows from the code, and has no test.
- A commit does not wait for the refresh of a mount in which a write waits for the delegation. A mapping of that mount can
  fault on a new page until the grant. This follows from the code, and has no test.
- A mount that is silent for more than 30 days [revives a file](bugs/open-files/k13-deleted-file-returns-after-lease.md) that its
  own site has deleted. The site can no longer tell that from a remote delete, and keeps the data.
- The mount's `hard` option and its restart have only their hooks: `ClientTimeouts` and `Client::set_holder_id`.
