# The open-file layer of a mount (`crates/vfs`)

The old layer guessed what the kernel was doing from timers and `/proc`, and could only be tested on a real mount. The new one knows
the kernel through the trait `Kernel`, and its rules K1 to K17 are defined in `crates/vfs/src/lib.rs`. Some wrong answers
remain as [limits of the kernel](kernel-limits.md). All figures here are from a debug build on a busy machine with Linux 7.3.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Structure | Small state machines for sizes, pages and readers, with async drivers on the event loop | The prototype's blocking handlers, which cannot run in virtual time |
| When has a write returned? | When its thread sends another request, the next edit arrives, or the mount gets the inode lock | Always taking the lock, which costs a control call in each `close` |
| Pages of a closed file | Their version is recorded. At `FORGET`, they are invalidated before the record goes, because a `FORGET` can be partial | Omitting `FOPEN_KEEP_CACHE`: the kernel drops the pages after the reply, and a second open can overtake that |
| A second mount's writable mapping | Allowed, since [the lost stores](lost-stores.md) are a kernel bug | Refusing its write-backs, which would corrupt SQLite's shared memory |

**A wrong guess.** A truncation first counted as running only during its edit. The commit of a truncation by path then collected the
stores of its own node, whose write-backs the kernel holds back, and `truncation_by_path_deadlocks_mount` hung. It now counts for the whole request.

## Pages that a read-ahead keeps locked

An invalidation goes around the pages of waiting fills, because it would wait at a locked page. That assumed that a request names each locked page.
But the kernel locks a whole read-ahead of 2 MiB, and sends its requests one at a time. The prototype kept the default of 128 KiB, and never saw this.
`cold_reader_gets_zeros_from_own_mount` hung, and `read_beside_overwrite_has_whole_pages` took 112 s instead of 27 s.

| Option | Verdict |
|---|---|
| Limit the read-ahead to one request | `POSIX_FADV_SEQUENTIAL`, `MADV_HUGEPAGE` and an administrator can each exceed the limit. |
| `FUSE_ASYNC_READ`, which sends all requests at once | K9 relies on a page that stays locked until its reader runs. |
| Fail each long fill during an invalidation | The reader then fetches single pages, even beside an append that never blocks. |
| **Fail the read-ahead once a call has waited for 10 ms** | Chosen. The kernel ignores that error, and asks again for the pages that it needs. |

**A wrong guess.** At first only fills of at least 128 KiB counted, since only a full request should have a successor. The experiment `random_calls` then
stalled for 12 s in 4 of 12 runs. The stacks showed the last request of a read-ahead beside a blocked invalidation. Probably a page beyond a
shrunken size stays locked without any request. Now each fill of several pages counts, and so does the successor of a long one. No such stall occurred in 24 runs.

## Reads beside a rewrite

A `read` takes the size at its start, and its pages later. So beside another mount's rewrite, it returned the bytes of a longer version with the former
length, at about every growth. The old layer waited for the end of each `read` in `/proc`. One reader ran for 3 s beside rewrites with three sets of sizes:

| Variant | Reads that were no whole version |
|---|---|
| ext4 | 15% to 39%, nearly all of them empty |
| No rule | 1.9% to 3.0% |
| The fill waits until the kernel has the new size | 1.6% to 2.8%. A minimal FUSE server shows why: 7.3 ends the `read` at its first size, even if another thread has raised it since. |
| **K16: the recall waits for the reads that have started** | 0 of 22,340 |

K16 knows the start of a `read` from its request for the attributes, and assumes its end 5 ms after the last reply, or at the thread's next request. So it is
no guarantee: with six readers on busy processors, 1 of 83,022 reads overlapped. After that, an `open` came to count as such a start, and a thread whose node has no pages got
100 ms for its first fill. The history checker then found no cut read among 27,952 on an overloaded machine, where it had found about 3 in 10,000 without K16.
K16 does not cover a mount that has an `O_RDWR` handle of the file, where about 2% still do.
That request can come from `lseek` under the inode lock, and must not take the delegation.

## Mounts that only read a writable mapping

The kernel reports no store, so only one mount at a time can have such pages. At first, each turn lasted for 2 ms. Now a turn doubles up to 64 ms
while the file stays unchanged and the pages are needed again at once. It also continues, up to that limit, while long fills follow each other.

| Load | Turns of 2 ms | Longer turns |
|---|---|---|
| 8 mounts copy 32 MiB from their mappings | 5.7 s | 1.0 s |
| 8 mounts make random loads for 2 s | About 55 each | 11,000 to 66,000 each; one mount alone makes 2.3 million |
| `mapping_starved_by_appends` | 144 s | 10 s |

Sharing the pages and merging their bytes later was not tried, because SQLite's shared memory needs each store to be visible at once.

## `O_TRUNC` and `truncate`

Both send the same request, but only the first may stay unsaved until `close`. At first, any truncation to zero by a thread with an unused writable handle
counted as `O_TRUNC`, so `truncate` could return unsaved. A time limit would only have made that rarer. Now a writable `open` expires the attributes. The permission check of
`truncate` must ask for them again, while that of `O_TRUNC` precedes the `open`.

## Bytes that the kernel zeroes

A model tester found two losses without any fault. The kernel zeroes cached pages by its own size of the file, which can be stale.

| Loss | Cause | Fix |
|---|---|---|
| `growing_mapped_file_keeps_every_record` lost 153 of 503 records | On 7.3, `fallocate` and a cached write zero the page from the kernel's former size. A minimal FUSE server shows that. The page had another mount's records there, and a store then wrote it back. | K17: write-backs skip zeros in that range until its pages have been invalidated. |
| `write_after_truncation_of_other_mount_is_read_back` saved 1,923 zeros | The kernel sends a cached write from its page, which it has already unlocked. A size update zeroed the end of that page first, so the request itself had the zeros. | From Linux 6.6, `O_RDWR` handles are direct. On older kernels, such a write fails with `EIO`. |

**A wrong guess.** K17 was meant to fix both. Only a trace of the requests showed that the second write never reached the mount intact.
Holding the inode lock during each size update was not built: the writer has that lock while it waits for the page of a fill, which waits for the size.

Direct handles cost a request for each `read` through `O_RDWR`, as in version 0.3.0. Such a read needs no delegation any more, and K16 is not needed for it.
That form of K17 still lost 1 of about 31,000 records. [Zeroed pages](zeroed-pages.md) describes its replacement.

## Slow cases

`reader_sees_provisional_append` took 106 s. Its two mounts alternate for 7,500 lines, and each line costs two handovers and an `fsync`. No timeout is involved.

## Open points

- Before Linux 6.6, a cached write that extends a file makes the kernel ignore all sizes. If it waits for the page of another thread's fill while another mount
  shortens the file, that `read` fails with `EIO` after 2 s, since its page would be padded with zeros. `random_calls` stalled like this once in about 300 s.
  Answering from a snapshot of the former version would avoid the error.
- A reader that is preempted between taking a page and reading the size can get zeros, [unless the mount knows its thread](preempted-readers.md).
- A kernel that gives FUSE large folios could report the failure of a long fill, because that need not be a read-ahead then.
- The tests in `crates/vfs/tests` have not been run with each single rule removed.
- All requests go through the event loop. No FUSE thread uses `SharedFile` yet.
