# The lag omits a file that was renamed before its removal (open)

Found by a model tester. It is older than the fix for `lag_omits_file_deleted_through_shared_name`.

**Symptom.** A job runs `mv f f.old; rm f.old` on a file in transit, a `sync` starts, and the job saves `f` again 17 s later. The loss of the site takes both versions,
32 s after the first save, at a reported loss of 14 s. After `mv f f.old; mv other f.old; rm f.old` it needs no `sync`: 19 s, at a reported loss of 1 s.

**Cause.** Only the last name of a file is watched for a rewrite. And `ReplacementKind::Rename` ends a lifetime at once, even with `has_moved`.

**Suggested fix.** Carry the former name in a rename. Assuming a rewrite for `has_moved`, as for `has_remote_path`, would cover the first trigger, and ship more deleted files.

**Tests.** The cases `sync_within_rewrite_of_renamed_file` and `lag_omits_renamed_file_that_is_renamed_over`.
