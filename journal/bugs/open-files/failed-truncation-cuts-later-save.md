# A failed truncation cuts what another client saves later

Found by a model tester. It is in part a regression of [a fix](../retirement/pending-truncation-blocks-retirement.md).

- **Symptom.** A process overwrites a byte of a file whose data has not arrived, and shrinks it, which gives `ETIMEDOUT`. Another mount then saves new content,
  or `site retire` restores the last complete version. The next commit of the process cuts that content, and no copy is kept.
- **Cause.** With earlier edits, `set_size` skips its trial flush, and its `Edit::SetSize` outlasts the failed commit. A rebase replays it. Before that fix,
  the rebase needed the old data, so it happened after a partition had healed, and never after the loss of a site. `rebase_stalled_file` needs no data.
- **Fix.** That fix was undone.
- **Open.** The replay after a healed partition remains. Fencing the handles instead of rebasing a `SetSize` whose call has returned was not tried.
- **Tests.** In `tests/cases`, `failed_truncation_cuts_restored_file.py` and `failed_truncation_cuts_later_save.py`. `failed_truncation_outlasts_partition.py` is an expected failure.
