# Writers built on content that another mount had truncated

Found by a model tester.

- **Symptom.** After [the fix of `O_TRUNC`](f23-truncation-is-replayed.md), an append erased what it had just read if the
  truncating mount had died. Stores to a mapping were dropped, and overlapping rewrites were mixed. On full disks, `: > log`
  failed.
- **Cause.** Only commits read the mark, and two rewrites shared one. A truncation first committed the edits that it was
  about to erase.
- **Fix.** A writable open, a lock and a change of size wait until the mark is committed or has expired, and its client
  commits early if one waits. A create leaves no mark, so a truncation gives another client's new file 200 ms. If its creator
  saves later than that, the two rewrites [still mixed](rewrites-of-new-file-are-mixed.md). A truncation to zero discards the earlier edits.
- **Cost.** One more read for each such call, and a wait of up to 10 s after a mount has died in a rewrite.
- **Test.** `racing_rewrites_leave_one_whole_content`, and in `tests/cases`: `abandoned_truncation_erases_file.py`,
  `truncation_drops_later_stores.py`, `overlapping_rewrites_are_mixed.py`, `truncation_fails_on_full_disk.py`,
  `failed_rewrite_erases_file.py`.
