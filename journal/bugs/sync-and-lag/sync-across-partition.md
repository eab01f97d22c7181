# `sync` succeeded without its version after a partition

Found by a model tester.

**Symptom.** The file was truncated while `sync` waited, and the WAN then failed for 16 s.

**Cause.** The target forgot the awaited position after 10 s without an announcement.

**Fix.** The position is part of the [origin's gossip](overlapping-syncs.md), which does not expire. The [lifetime](lag-omits-rewritten-file.md) of the
version does not end in a partition either.

**Cost.** None of its own.

**Test.** The case `sync_across_partition_passes_rewritten_file`.
`sync_passes_prompt_rewrite` shows the same loss when the truncation overtakes the announcement.
