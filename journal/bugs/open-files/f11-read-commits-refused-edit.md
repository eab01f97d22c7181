# A read committed a refused edit over a later save

Found by a model tester.

- **Symptom.** Long after a failed `close`, a `cat` on that mount replaced another mount's newer content.
- **Cause.** A read-only handle kept the dirty state, and a refresh commits a dirty state.
- **Fix.** When the last commit for a handle fails and no other handle can write, the edits and a pending commit are
  discarded, and the kernel's pages are dropped.
- **Cost.** None.
- **Test.** `a_reader_keeps_no_edit_of_a_failed_close`, `tests/cases/failed_close_commits_later.py`.
