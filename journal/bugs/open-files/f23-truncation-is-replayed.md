# `O_TRUNC` erased what another mount saved after that open

Found by a model tester.

- **Symptom.** Two mounts opened one file with `O_TRUNC`, and then each saved its own region. The first region became zeros.
- **Cause.** A truncation was an edit, which the rebase replayed on the newer version.
- **Fix.** A truncation to zero marks the version in a site-local row before it returns. Whichever client commits next
  applies it, once, so readers still see a rewrite in one step. Committing it at once would have shown an empty file in every
  rewrite. Any other shrinking is committed at once, and growth is replayed as a maximum. Other writers ignore a mark after
  10 s, and its client then gets an error. The first version had [four faults](truncation-mark-is-ignored.md).
- **Cost.** One more log write for each rewrite, a protocol change and a new row. A client that is killed during a rewrite
  leaves that row behind.
- **Test.** `crates/client/tests/cluster/truncation.rs`, `tests/cases/open_truncation_is_replayed.py`.
