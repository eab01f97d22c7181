# A restored copy of a running node served wrong tables

**Found by** a model tester, with `copy_of_running_node`: after a restore from a file-by-file copy, the node led its shards, and
hundreds of saved symlinks were missing.

**Cause.** The engine truncated the file of a replaced run and reused it for a run of any shard. The manifest stores only names, so
a copy could pair it with another valid run.

**Fix.** Run files are immutable again: a replaced one is deleted, and no name returns. Numbers start above those in the manifest
(a missing run's number could be reused too) and above the wall time in microseconds, which covers restarts. A copy then lacks a run
or has a part of one, which is ordinary damage, and the table is rebuilt.

A checksum of each summary in the manifest was rejected: two runs with equal keys and sizes have equal summaries, and a file that is
reused in the middle of its copy can have valid blocks of both runs. The log reuses files too, but each of its frames names its segment.

**Cost.** One file creation for each run, off the event loop. It was slow on ext4 without a journal (`backlog-storage.md`); it was not
measured again. No format changes. A copy of a running node of an earlier release can still be wrong.

**Tests.** `a_copy_whose_manifest_and_runs_are_of_different_times_is_right_or_damaged`, `the_name_of_a_missing_run_is_not_reused`.
