# A rename that arrived after the final cut blocked a retirement

Found by a model tester.

- **Symptom.** Each run of `site retire` failed, and one file gave `EIO`.
- **Cause.** The first survivor skipped a hidden lost version, which the rename of another then revealed. The command listed pending files only at the first.
- **Fix.** It also lists the pending versions of the retired sites at the other survivors. The renaming site never has that version hidden.
- **Cost.** One more query for each shard, survivor and round.
- **Test.** `tests/cases/late_rename_blocks_retirement.py`.
