# Appends of two mounts to several logs deadlocked

Found by a model tester. It came with the fix for [partial appends](other-site-continues-partial-append.md), and was never released.

- **Symptom.** With 8 logs and records of 2,000 bytes, 131 of 1,578 appends took over 1.5 s, and the longest 6.2 s. There was no fault.
- **Cause, by reading.** The recall of one log held its inode lock, and waited for that of another log. That lock can belong to a second recall, or to a later call that waits for a delegation or a pause.
  Only the timeout of 2 s ended the cycle, once for each file.
- **Fix.** A recall waits for no append to another file. Any other commit stops waiting once the file is committed, or its save has started, or another commit has paused it. The lock can then belong to a later call.
- **Rejected.** A recall that waits under the same conditions. It suspends its file, and the append's buffer can be a mapping of that file. A timeout of 20 ms would leave the cycle.
- **Cost.** A recall can again commit a part of an append to another file, as in 0.4.0.
- **Test.** `tests/cases/appends_to_several_logs_stall.py`.
