# 65,536 groups failed a group commit

Found by a model tester.

- **Symptom.** With 256 unsaved files, `mkdir` and `close` gave `EIO`.
- **Cause.** The call repeated the writer's groups for each file, and exceeded 64 MiB.
- **Fix.** Each commit of a group carries only the one group that can matter, that of its file.
- **Cost.** None.
- **Test.** `tests/cases/many_groups_fail_commits.py`.
