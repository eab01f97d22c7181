# The lag omitted a version that was deleted for a rewrite

Found by a model tester, as the rest of F63.

**Symptom.** A job deleted a checkpoint in transit, and saved the next one 12 s later. `status` reported a loss of 2 s, and the loss of the site took both.

**Cause.** The gap of a skipped version ended at its deletion, so the site reported a position within the rewrite. Only a waiting `sync` prevented that.

**Fix.** One rule serves the lag and every `sync`: a site reports a position only if it holds each version whose *lifetime* contains it
(`store/src/attachment/lifetimes.rs`). That of a deleted or truncated version lasts until the next version of its path that is known to be
whole, or for the 30 s after which retirement also accepts an absent file. So a barrier needs two versions of a path for each shard and size class.

`O_TRUNC` publishes no empty version, and the first fragment can be larger than the old file. So the stream marks that write, with version byte 3
(`a_fragment_as_large_as_the_truncated_version_is_no_substitute`).

Failed attempts: ending an expired lifetime at the end of the shard's inbox kept an idle site in the lag, because it never merges that far. Reporting a position as
soon as the deleted version had arrived failed the test of `cp f f.1; rm f`, so that gap remains.

A `sync` that started within the rewrite still [ended the lifetime](sync-within-rewrite.md).

**Cost.** Temporary files cross the link, for up to 30 s each. The first version caused two regressions: [one](scratch-files-delay-live-data.md) of the lag, and
[one](second-sync-passes-with-fragment.md) of `sync`.

**Tests.** `the_lag_covers_a_version_that_was_deleted_or_truncated_for_a_rewrite`, `a_deleted_file_leaves_the_lag_after_the_retention_time_without_its_data`;
the case `lag_omits_rewritten_file`.
