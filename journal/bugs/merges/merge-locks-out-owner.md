# `resolve --merge` moved files into a directory that was closed to their owner

Found by a model tester.

- **Symptom.** After root's `--merge --all`, a user could read none of their files.
- **Cause.** The command checked only that the target was not more open.
- **Fix.** It also refuses a target that the owner of the source cannot list and search.
- **Cost.** Such a merge needs a `chmod` first.
- **Test.** `tests/cases/merge_locks_out_owner.py`.
