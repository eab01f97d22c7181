# A read that raced another mount's truncation returned zeros (open beside `O_RDWR`)

Found by a model tester.

- **Symptom.** Beside an appender of its own mount, 1 to 3% of reads had zeros past the end. If the appender kept its descriptor, 13 to 27% did.
- **Cause.** The kernel pads a short reply to its own size of the file. That size is too high from a rebase until the mount
  [lowers it](bug-seek-misses-truncation.md). An append that has taken its offset from it raises it again when its thread next runs, which could be after the lookup.
- **Earlier attempts.** Returning the earlier content from a read whose own commit shortens the file, and then from any read until the lookup, left 1 of 22,000 reads
  wrong in the case. They missed the appender that keeps its descriptor, and each shortening during an invalidation.
- **Fix.** No read runs while the kernel's size is too high, unless it is served from the longer content. Each shortening keeps that content until its own lookup. An append
  past the end returns only after the [running reads](bug-k12-read-mixes-versions.md), and new reads wait until its thread has run and the size is lowered. A read repeats a
  lookup that was given up, for up to 2 s. Six logs with twelve readers then had no zeros in 12,547 reads.
- **Wrong guesses.** The kernel's zeroing of the last page was not the rest of the cause. A reader that slept while its request was still queued had counted as finished.
- **Open.** An `O_RDWR` handle writes through the page cache. While it extends the file, the kernel ignores every size in a reply, and keeps a page locked for which
  a running read waits. So neither can the size be lowered nor the read be awaited. Direct I/O would avoid both, but the kernel then refuses `MAP_SHARED` on the handle.
  Zeros also remain possible if the lookup fails for 2 s, or the reader is in another PID namespace.
- **Cost.** An appender that has not paused since the truncation waits for each read. Beside two busy readers it made 2,116 appends in 20 s instead of 6,119.
- **Test.** `reader_gets_zeros_after_log_truncation` and `reader_gets_zeros_beside_open_log` in `tests/cases`. `reader_gets_zeros_beside_readable_log` fails.
