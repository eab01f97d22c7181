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

A second tester broke that first fix in six ways, each with a case:

| Case | Change |
|---|---|
| `sync_passes_rewritten_file`: the state after the gap was an empty file or a fragment | A waiting `sync` tells all shards of its targets its position, and they fetch the versions that were current there |
| `restarts_starve_sync`: each new leader dropped the barrier | The same. A new leader skips nothing for 4 s |
| `sync_passes_file_deleted_by_peer`: the gap ended too early | It also covers all that the site has merged of the origin |
| `lag_omits_regrown_log`: the truncation was not seen | The scan records the operation that replaces each pending version |
| `sync_waits_for_later_file`, a regression | A gap ends at the position of a `sync`, if the origin had replaced the version by then |
| `replaced_small_files_fill_link`, a regression | The transfers of small files are rechecked too. They had ended only when the origin freed the data |

Without a waiting `sync`, a position outside the lag could still be [within a rewrite](lag-omits-rewritten-file.md).

Rejected on paper: one limit per origin above which nothing is skipped. It ships every temporary file while a large transfer
runs, and makes `sync` wait for large files that were written after it.

**Cost.** `sync` and the lag are longer while files are replaced faster than they arrive. A file that was current at a
barrier crosses the link even if it is deleted meanwhile. Polls carry the gaps and barriers.

**Tests.** `replaced_versions.rs` of the client; the cases `sync_succeeds_without_data` and `lag_omits_replaced_checkpoints`.
