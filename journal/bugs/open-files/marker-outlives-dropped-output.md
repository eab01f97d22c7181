# A marker was committed after its output had been dropped

Found by a model tester.

- **Symptom.** On full disks, another mount's append dropped a script's kept output. The script's later `done` then appeared.
- **Cause.** A drop failed only the calls that started after it. Edits that were already accepted lost the file that had blocked them.
- **Fix.** When kept edits are dropped, the later edits of their jobs become conflict copies.
- **Cost.** Those files are fenced.
- **Test.** `tests/cases/marker_outlives_dropped_output.py`.
