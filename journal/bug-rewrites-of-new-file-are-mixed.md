# Two rewrites of a new file are mixed (open)

Found by reading [the fix of `O_TRUNC`](bug-truncation-mark-is-ignored.md).

- **Symptom.** One mount creates a file and writes it. Another opens it with `O_TRUNC` and writes it, before the first closes.
  The file then has parts of both documents; a local directory has the second. If the creator closes first, this is a
  regression from d3cde17. If it closes last, d3cde17 mixes them too.
- **Cause.** A create leaves no truncation mark, so the second open waits only 200 ms for the creator's commit. Unsaved writes
  are ordered by their commit, and so after the truncation.
- **Why it is open.** Three fixes were considered, and none was implemented. Replaying the truncation brings back
  [a loss](bug-f23-truncation-is-replayed.md). Committing each new file within 200 ms publishes partial content, and misses a
  later first write. A mark for each create looks right, but needs a commit even for a file that stays empty, and extends the
  10 s wait and the `EIO` of an expired mark to every new file.
- **Workaround.** Use a lock, or write a temporary file and rename it.
- **Test.** `tests/cases/rewrites_of_new_file_are_mixed.py`, an expected failure.
