# Stores that are lost before Linux 6.2

## Problem

The prototype of file delegations lost two stores in one of 26 runs of `shared_counters`, on emulated Linux 6.1. In that
experiment, three mounts increment their own words in the same mapped pages. A process on the first mount also calls `ftruncate`,
and one on the second calls `sync_file_range`. Until the cause was known, two mounts could not be allowed to map one file for writing.

## Search

The first guesses were the rules for sizes (K9, K11), which were new then, and a gap in the write-back barrier (K3). `crates/vfs/src/lib.rs`
defines those rules. Reading `fs/fuse/file.c` showed no such gap. All three guesses were wrong.

The loop was in Python, and made about 10,000 stores a second. A loop in C, with a count for each mount and page, lost stores in 2 of
6 runs of 10 s with `sync_file_range`, and in 0 of 6 without it. Both losses were on the mount of that call. So the next
experiments had one mount, one thread that stores to 8 pages, one that unmaps them, and one that cleans them. Each figure is the number
of runs of 8 s that lost stores, under QEMU on a busy machine.

| File system | Unmapped by | Cleaned by | 6.1.176 | 6.12 |
|---|---|---|---|---|
| Prototype | `ftruncate`, which invalidates all pages | Nothing | 0 of 5 | 0 of 5 |
| Prototype | `ftruncate` | `fsync` | 1 of 5 | 0 of 5 |
| Prototype | `ftruncate` | `sync_file_range` | 4 of 5 | 0 of 5 |
| **ext4** | `MADV_DONTNEED` and `POSIX_FADV_DONTNEED` | `sync_file_range` | **5 of 5** | 0 of 5 |

## Cause

It is a kernel bug, and needs neither FUSE nor a second mount. In 5.10 and 6.1, `zap_pte_range` removes the reverse mapping of a page
before it flushes the TLB, and `invalidate_inode_pages2_range` calls it without the page lock. A thread that cleans the page in between
finds no mapping to protect, and so does not wait for the flush. The storing thread continues through its stale TLB entry, after the
write-back has copied the page. The page counts as clean, and is dropped with those stores. Emulation widens this window from
microseconds to a time slice, because the host can preempt a virtual processor within it.

Later kernels remove the reverse mapping after the flush. That this began with 6.2 is recalled, and was not run.

## Rule K15

An invalidation alone is safe: it flushes the TLB before it writes a page back. So, for a node that can have dirty pages:

- The mount runs only one invalidation or collection of stores at a time.
- A recall holds the inode lock, which excludes `fsync`, `msync` and `ftruncate`.
- An attribute reply with a new mtime or size makes its thread invalidate all pages. That probably explains the row with `fsync`, which
  cannot overlap the `ftruncate` itself. So the mount sends no attributes during those calls, and a write-back does not change the mtime.

## What remains

The mount cannot exclude the kernel's periodic write-back, or another thread's `sync_file_range`, `munmap` or `close`. Before Linux 6.2, one
of those can still lose a store if it cleans that page in the microseconds in which the page is being unmapped.

| Option | Why it was not taken |
|---|---|
| Refuse the writable mapping of a second mount | It does not help. A reader on another mount, or `ftruncate` on the same one, also unmaps the pages. |
| Invalidate one page at a time | The kernel still unmaps it before it takes the page lock. |
| Write back first, and withhold the replies, which blocks further stores to those pages | A thread can still dirty a clean page. A blocked thread also holds the page lock for which the invalidation waits, so only a timer could release the replies. |
| Keep the pages in a pipe by `splice`, and compare them after the invalidation | It must pin and read every cached page of the file at each recall. |
