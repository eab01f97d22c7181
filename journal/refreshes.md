# Passing a change to the kernels of other mounts

## Problem

The kernel uses its own size and owner of an open file without a request: for `sendfile`, `splice`, page faults, the offset of an append
and `fchmod`. So each mount that has the file open, a *watcher*, needs a *refresh* after a change. A commit waited for 250 ms at most, and only if
there were at most four watchers. Nothing waited for the refreshes of a merge. `change_reaches_many_open_descriptors` had 43 wrong answers.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Which watchers does a commit await? | All, except those that are queued for the delegation to write and have no readable handle. The appenders of a busy log are nearly all queued. | Only those that have used the file since their last refresh. Pages can be dropped, but the size and the owner cannot, and their use is invisible. |
| What waits for a merge's refreshes? | The replies that show that file. They carry no lease meanwhile. | The merge. One slow mount would stall all files of the site. |
| How long? | While the watcher runs. It polls every 60 ms until it has served the recall, and fences its handles if its kernel needs 8 s. | A fixed 250 ms, which a busy machine exceeds. |
| What does a new leader do, which knows no watchers? | It counts all as silent since its start, and so shows no existing file for 250 ms. | Storing the watches. Each open would cost a log write. |
| Who waits for the files of a commit on other shards? | The client, with one more call to each of those shards. | Asking while the rows are locked whether there are watchers. One can arrive afterwards. |
| When has the kernel adopted an owner? | When the mount reads it back. | After one reply. The kernel ignores a reply that an invalidation overtakes. |

A refresh can wait for the reply to its own mount's commit. So a commit cancels the wait for its author's earlier refreshes, and each wait leads to an earlier commit.

With a debug build on 4 cores of a busy machine, `scripts/bench-shared-log` gave 282 and 301 appends a second for 4 mounts, and 236 and 240 for 64.

The exemption first covered each queued writer that had never asked for pages. But a handle that has not read yet can still call `sendfile`, which gave a short result in
10 of 40 rounds of `queued_writer_keeps_old_size`. Each acquisition now says whether its buffer has a readable handle, and the first such handle that joins a queued writer makes one call to
the leader. Mounts that only append stay exempt, at no cost: no call of theirs uses the size before the grant, and a change of owner refreshes all watchers.

**A wrong guess.** 3 of 15 runs with 64 mounts stalled for 10 s, which looked like a cycle of commits. A trace showed a refresh that waited for the size of a node
whose last handle had closed. The former timeout had hidden that.

## `RWF_APPEND` from a process that the mount cannot trace

The kernel does not pass the flag. In [the probe](../experiments/kernel-limits), the request of such an append equals that of a `pwrite` at the kernel's size.
That size is outdated after another mount's unsaved append. The mount then corrects it, and fails the write with `EINTR`, which most runtimes repeat.

| Option | Verdict |
|---|---|
| Each buffered append waits for all watchers | Two appends could still race. |
| Fail each write at an outdated size | In a container, the `pwrite` of the first range of a new file would fail whenever another mount had written a later range. |
| **Fail it only if its range has bytes other than zeros** | Chosen. An append can still go into zeros that another mount has just added, or beyond an end that it has just lowered. |

## Open points

- A watcher that is silent for 250 ms counts as stopped, because [P9](../docs/promises.md) limits that delay. So a mount that gets no processor
  for that long misses the wait too. That happened at a load of 187, so the cases that use real mounts are extended ones.
- The kernel ignores all attributes during a truncation, and during an allocation or a cached write that extends the file, as the probe `waiting_edit` shows for the first and the last. If one waits for the delegation, nobody waits for that watcher.
  A second change also waits in the background while the update for the first waits for the page of a fill. Waiting for it deadlocked `reader_splits_append`.
