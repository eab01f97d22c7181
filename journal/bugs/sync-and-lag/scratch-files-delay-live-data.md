# Deleted temporary files filled the link (partly open)

Found by a model tester.

**Symptom.** Beside temporary files at five times the link's rate, a small file arrived after 41 s, and the lag passed 99 s. A regression of the
[lifetimes](lag-omits-rewritten-file.md): before, it took 5 s at a lag of 25 s.

**Cause.** Deleted files were fetched at the priority of live ones, and each barrier needed all that were deleted in 30 s.

**Fix.** They have the lowest priority and take no slot. A barrier skips those whose path has stayed unused. The first attempt changed nothing for the small file,
because a running transfer kept its highest priority. It now arrives within 10 s.

**Open.** Each barrier waits 30 s to learn that no rewrite follows, so the lag is 33 to 64 s, and the case allows 60 s. Not waiting would bring back the lag's
omission of a rewritten file. Overlapping barriers, one every 15 s while the fetched position was 15 to 40 s old, passed the case with a lag of at most 47 s.
They were undone: a barrier then fell within the rewrite of a single checkpoint, and `lag_omits_file_of_recreated_directory` lost both versions outside the reported lag.
They are safe only once a shard [sees every rewrite](sync-within-rewrite.md).

**Cost.** One more decoding of each operation while a deleted version is pending.

**Test.** `temporary_files_that_outrun_the_link_delay_no_live_file_and_leave_the_lag_bounded`. The case `scratch_files_delay_live_data` is an expected failure.
