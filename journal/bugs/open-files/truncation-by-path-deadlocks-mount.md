# A `truncate` of a file that was opened meanwhile deadlocked its mount

Found by a model tester.

- **Symptom.** One process truncated a file by its path. Another opened and mapped it, and wrote a log. Both hung within seconds, and survived `SIGKILL`.
- **Cause.** The commit of the truncation included the log, and so [waited for the stores](../replication/remote-effect-precedes-cause.md) that its own request held back.
  A truncation was recorded only if the file had a handle at its start.
- **Fix.** Truncations are recorded by node id. Any other wait for a file that is being truncated ends after 60 s.
- **Correction.** Two such truncations still waited 60 s for each other, because each had listed the files that it blocks before they were open. That is now determined at each check.
  A model tester's `two_truncations_wait_for_each_other.py` shows it.
- **Cost.** None.
- **Test.** `tests/cases/truncation_by_path_deadlocks_mount.py`.
