# A second `sync` succeeded with only a fragment of its file

Found by a model tester.

**Symptom.** Behind a backlog and an earlier `sync`, a file was truncated and slowly rewritten. A regression of the [lifetimes](lag-omits-rewritten-file.md).

**Cause.** The lifetime ended after 30 s, within the rewrite.

**Fix.** A version whose path gets new content in that time is fetched however long that takes, unless no site can supply it. A shard sees only the
rewrites in its own log. For one in another directory or shard, a later `sync` and the lag rely on the 30 s.

**Cost.** A backlog ships up to two versions of each rewritten file.

**Test.** `a_version_whose_rewrite_has_started_is_fetched_however_long_that_takes`; the case `second_sync_passes_with_fragment`.
