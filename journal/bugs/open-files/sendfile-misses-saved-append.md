# `sendfile` missed a saved append

Found by a model tester.

- **Symptom.** It returned 0 for bytes whose `close` had returned, and a mapping raised `SIGBUS`.
- **Cause.** By reading, the kernel's size lagged in three ways: after a misplaced append of the reader's mount, after a commit had waived that mount's refresh, and
  while an update waited for a page. Which of them the case meets was not traced.
- **Fix.** An edit raises the size of a node with readers before its reply. A growth always reaches such a node by a raise, which waits for nothing.
- **Regression.** The first version let `fstat` report the new size during that raise. A mapping then raised `SIGBUS` in 5 of 56 stress rounds. The growth is now
  recorded with the edit, and 60 rounds passed. It also served fills during the raise, whose padding a misplaced append then exposed: `zeros_beside_appender`
  failed in 1 of 12 runs. They now wait, which `mapping_gets_no_zeros_beside_appends_after_unsaved_truncations` checks.
- **Cost.** Two `statx` calls and a notification for each such change. Not measured.
- **Test.** `tests/cases/sendfile_misses_saved_append.py`, `kernel_has_the_size_when_an_append_beyond_unsaved_bytes_returns`.
