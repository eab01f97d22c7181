# `sync` and the lag passed a write whose data never left its site

Found by a model tester.

**How it showed.** A checkpoint was replaced by rename while `sync` waited for it. `sync` succeeded after 6 s of a transfer
of 54 s, and the loss of the origin took both versions. With a checkpoint every 6 s, `status` reported 6 s where 65 s were
lost.

**Cause.** The receiver skipped the purged file, and raised `complete` past it. The rename that justified the skip, and the
data that it depends on, were later than that position.

**Fix.** A skip leaves a gap, from the version to the shard's last operation, and the site publishes only positions outside
all gaps (`store/src/attachment/gaps.rs`). A version that shrinks to under half counts as skipped too, which covers `cp log
log.1; truncate log`. Gaps overlap for ever beside a writer that outruns the link, so the topology leader then picks a
barrier, and the shards fetch the versions that were current there.

Rejected on paper: one limit per origin above which nothing is skipped. It ships every temporary file while a large transfer
runs, and makes `sync` wait for large files that were written after it.

**Cost.** `sync` and the lag are longer while files are replaced faster than they arrive. A file that was current at a
barrier crosses the link even if it is deleted meanwhile. Polls carry the gaps and barriers.

**Tests.** `replaced_versions.rs` of the client; the cases `sync_succeeds_without_data` and `lag_omits_replaced_checkpoints`.
