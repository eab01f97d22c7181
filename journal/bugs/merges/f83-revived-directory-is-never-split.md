# F83: a large revived directory was never split, and could stop merges

**Found by** a model tester. One site removed `build` while another created 220,000 files in it. The later split failed for ever, and
stopped the site's merges if it was part of one.

**Cause.** A revived directory was exempt from splits, so it grew without bound on one shard. The split then exceeded one log entry.

**Fix.** A revived directory is split at the same size as any other. Since F82, a split of any size fits the log and the network, which
also covers the directories that an earlier release let grow.

**Cost.** None known.

**Tests.** The ignored `directory_that_exceeds_one_log_entry_is_split` rules out the same fault for a live directory of 300,000 names.
`revived_directory_is_split`, `large_revived_directory_is_never_split` and `large_revived_member_stalls_merges`.
