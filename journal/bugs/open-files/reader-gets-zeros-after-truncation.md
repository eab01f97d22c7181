# A read that raced another mount's truncation returned zeros

Found by a model tester.

- **Symptom.** Beside an appender of its own mount, 1 to 3% of reads had zeros past the end. If the appender kept its descriptor, 13 to 27% did.
- **Cause.** The kernel pads a short reply to its own size of the file. That size is too high from a rebase until the mount
  [lowers it](seek-misses-truncation.md). An append that has taken its offset from it raises it again when its thread next runs, which could be after the lookup.
- **Earlier attempts.** Returning the earlier content from a read whose own commit shortens the file, and then from any read until the lookup, left 1 of 22,000 reads
  wrong in the case. They missed the appender that keeps its descriptor, and each shortening during an invalidation.
- **Fix.** No read runs while the kernel's size is too high, unless it is served from the longer content. Each shortening keeps that content until its own lookup. An append
  past the end returns only after the [running reads](k12-read-mixes-versions.md), and new reads wait until its thread has run and the size is lowered. A read repeats a
  lookup that was given up, for up to 2 s. Six logs with twelve readers then had no zeros in 12,547 reads.
- **Wrong guesses.** The kernel's zeroing of the last page was not the rest of the cause. A reader that slept while its request was still queued had counted as finished.
- **Cached appends.** An `O_RDWR` or `O_DSYNC` handle writes through the page cache. While it extends the file, the kernel ignores the size in a reply, so 29 of 40 reads had zeros.
  Only the reply to a change of attributes is exempt, because that holds the lock of the file. A read now waits while a walker calls `chown(-1, -1)`, which reaches no node.
  That left 12 of 136 reads wrong: those that were already running. Making their short pages wait too did not help, because the appender holds the lock of the file and waits for the last page.
  That page now fails after 0.1 s. None of 1,208 reads then had zeros. Direct I/O would avoid it all, but the kernel then refuses `MAP_SHARED` on the handle.
- **Regressions.** A model tester found that a much later read failed while the root was locked, and that a read and an `lseek` waited 1 s for each other. The walker now starts at once,
  and a read that waits for it delays no move. `locked_root_fails_read_of_rotated_log` and `seek_and_read_wait_for_each_other` show them.
  The lookup of that walker made the kernel ignore the size that the other walker was sending. On a loaded machine,
  `reader_gets_zeros_beside_open_log` then failed 26 of 96 runs. Starting it only after a cached append broke `busy_appends_crawl_after_truncation`.
  The overtaken walk is repeated instead, and none of 192 runs failed.
- **Open.** Such a read ends early, or gives `EIO` if it started in that page: 16 of 1,095 reads of a follower did, beside five truncations a second, where 141 of 1,484 had zeros before.
  Zeros remain possible if the lookup fails for 2 s, or the mount may not trace the reader.
- **Cost.** An appender that has not paused since the truncation waits for each read. Beside two busy readers it made 2,116 appends in 20 s instead of 6,119.
- **Test.** `reader_gets_zeros_after_log_truncation` and `reader_gets_zeros_beside_open_log` in `tests/cases`, and for cached appends
  `cached_appends_keep_excess_size` and `reader_gets_zeros_beside_readable_log`. `follower_gets_eio_beside_readable_log` fails.
