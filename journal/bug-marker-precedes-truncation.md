# A marker is visible before another thread's `O_TRUNC` (open)

Found by a model tester.

- **Symptom.** One thread truncates a file and writes nothing. Another then creates a marker. A second mount sees the marker
  and the old content, for up to 5 s.
- **Cause.** Other threads do not commit a file that is truncated and not yet written.
- **Fix.** None. Without that exemption, any busy mount publishes the empty half of its rewrites, and the history checker
  failed `atomic-content`.
- **Cost.** None.
- **Test.** `tests/cases/marker_precedes_truncation.py` fails.
