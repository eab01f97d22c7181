# A killed copy ran to its end

Found by a model tester.

- **Symptom.** `cat` of a sparse file of 1 TiB went on for minutes after SIGKILL.
- **Cause.** One request has the whole length, and a call was not cancelled after its first effect.
- **Fix.** A copy ends between its parts if its caller is killed, and after 2 GiB.
- **Cost.** A longer copy takes several calls, which can get different versions.
- **Test.** `tests/cases/killed_copy_runs_to_its_end.py`.
