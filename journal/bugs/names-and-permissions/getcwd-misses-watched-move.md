# `getcwd` stayed outdated after a lookup of the old and the new path

A documented limit, first reproduced by a model developer.

- **Symptom.** A process called `stat` on its working directory before another mount's move, and on the new path after it.
  `getcwd` kept the old path.
- **Cause.** Those are the two lookups of a `rename`, for which the second must return an alias.
- **Fix.** The mount's walker first looks up a name in the new parent. A `rename` holds that directory's lock, so an answer
  proves that no alias is needed. Reading `/proc/TID/syscall` was rejected, because it needs the right to trace.
- **Cost.** One walk of a few milliseconds, within the existing rate limit.
- **Test.** `getcwd_misses_watched_move.py`.
