# The edit of a killed process kept waiting for another site

Found by a model tester.

- **Symptom.** After a writer was killed, `echo new > f` waited 44 s for the old version. `truncate` survived `SIGKILL` for as long.
- **Cause.** A cancelled write ran on, with the lock of cached writes. A truncation made its edit before the wait, and could then not be cancelled.
- **Fix.** Both wait for the data before their effect, and a cancellation ends that wait. A truncation of a file with unsaved edits
  still waits in its commit, because those can have replaced the missing bytes.
- **Cost.** The first truncation of another site's version checks its chunks twice.
- **Test.** `killed_write_blocks_rewrite.py`, `killed_truncation_cannot_exit.py`.
