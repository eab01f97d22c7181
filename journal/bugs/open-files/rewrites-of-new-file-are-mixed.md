# Two rewrites of a new file were mixed

Found by reading [the fix of `O_TRUNC`](truncation-mark-is-ignored.md).

- **Symptom.** One mount creates a file and writes it. Another opens it with `O_TRUNC` and writes it, before the first closes.
  The file then has parts of both documents; a local directory has the second. If the creator closes first, this is a
  regression from d3cde17. If it closes last, d3cde17 mixes them too.
- **Cause.** A create leaves no truncation mark, so the second open waits only 200 ms for the creator's commit. Unsaved writes
  are ordered by their commit, and so after the truncation.
- **Fix.** An open for writing that creates a file sets a mark in the same transaction, which delays only truncations. When one waits,
  the creator commits, or releases the mark if it has written nothing. The expiry of such a mark gives no error. The 200 ms are gone.
  Writes after the first commit are ordered by their commit, as in any file.
- **Not chosen.** Replaying the truncation brings back [a loss](f23-truncation-is-replayed.md). Committing each truncation at once
  would, by reading, not help: the creator's writes would still follow it, and so would those of a rewrite of an existing file.
- **Cost.** One more row until the first commit. A new file that is closed empty costs one more log write, in the background.
- **Test.** `tests/cases/rewrites_of_new_file_are_mixed.py`, `a_truncation_follows_the_first_writes_of_a_new_file`.
