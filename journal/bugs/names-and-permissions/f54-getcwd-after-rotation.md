# `getcwd` failed after a directory rotation

Found by a model tester.

- **Symptom.** It gave `ENOENT` after another mount had renamed the directory, and this one had reused the name.
- **Cause.** The rename marked the node that was last seen at its target as deleted, although its own lookup had found
  nothing there.
- **Fix.** A call whose lookup has failed marks no node.
- **Cost.** None.
- **Test.** `tests/cases/getcwd_fails_after_rotation.py`.
