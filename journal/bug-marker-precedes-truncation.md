# A marker was visible before another thread's `O_TRUNC`

Found by a model tester.

- **Symptom.** One thread truncated a file and wrote nothing. Another then created a marker. A second mount saw the marker
  and the old content, for up to 5 s.
- **Cause.** Other threads did not commit a file that was truncated and not yet written.
- **Fix.** They do. That alone made a busy mount publish the empty half of its rewrites, and the history checker failed
  `atomic-content`. So they first wait for the first write, until 0.5 s after the truncation. The order does not depend on that time.
- **Cost.** After `program > log` on a log that is not empty, the changes of unrelated processes of that mount wait until the
  program writes or changes anything, for up to 0.5 s.
- **Test.** `tests/cases/marker_precedes_truncation.py`, `the_change_of_another_thread_follows_a_truncation_and_its_prompt_write`.
