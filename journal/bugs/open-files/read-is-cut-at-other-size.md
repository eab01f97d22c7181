# A read returned one version cut at the size of another

Found by a model tester.

- **Symptom.** Beside another mount's rewrites, 10 of 12 readers got such a result within 10 s.
- **Cause.** A move to another version [waits for the running reads](k12-read-mixes-versions.md), but a read counted as running only from the reply to its first request.
  A move could start while that request waited for an earlier invalidation, or the read could start while the move made its last calls. A move to another site's version did not wait at all.
  After a move by a commit, the size was lowered under the reads that [still got the longer content](reader-gets-zeros-after-truncation.md).
- **Fix.** Reads and moves take turns on a fair lock. A read starts only when no invalidation for another version is running. The size is lowered after the running reads.
- **Limits.** A commit that moves the file to a longer version does not wait, because a read can be waiting for it. That read can end at the former size.
- **Cost.** The readers of the case made 20,870 reads. The old build ended its readers at their first wrong result, so there is no comparison.
- **Superseded.** Delegations have another rule, which is no guarantee: see [the open-file layer](../../open-file-layer.md#reads-beside-a-rewrite).
- **Test.** `tests/cases/read_beside_rewrite_has_current_versions.py`.
