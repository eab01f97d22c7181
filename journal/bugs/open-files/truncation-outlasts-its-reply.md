# Truncations on two mounts gave `SIGBUS`, or blocked for 8 s

Found by a model tester.

- **Symptom.** A reader of bytes that always existed was killed, or all calls on the file blocked.
- **Cause.** After its reply, a truncation waits for locked pages, and the kernel ignores all sizes meanwhile. A truncation by path let the delegation go
  before that. The fill of such a page then waited for the new size, or for a commit that waited for the refresh.
- **Fix.** A recall takes the inode lock after each truncation, copy and allocation. A merge needs no recall, so a refresh also stops waiting once updates have no
  effect beside a locked page, and a short fill proceeds after 12 of those.
- **Cost.** In that last case, a read that overlaps the truncation can have zeros beyond the end.
- **Test.** `tests/cases/truncations_kill_reader_of_kept_bytes.py`, `tests/cases/truncation_deadlocks_with_refresh.py`.
