# A marker was visible before another thread's `O_TRUNC`

Found by a model tester.

- **Symptom.** One thread truncated a file and wrote nothing. Another then created a marker. A second mount saw the marker
  and the old content, for up to 5 s.
- **Cause.** Other threads did not commit a file that was truncated and not yet written.
- **Fix.** They do. That alone made a busy mount publish the empty half of its rewrites, and the history checker failed
  `atomic-content`. So they first wait for the first write. The order does not depend on that wait. With 0.5 s for all, four starts
  of `job > log` a second reduced another user's 2,559 `mkdir` calls to 8, so other processes wait only 20 ms. Every caller
  waits the full time if the write has started: in seed 1148 of the simulator, a concurrent call of the same thread published the empty file.
- **Cost.** That wait. Readers can see an empty file if the first write comes later, as on a local disk.
- **Test.** `tests/cases/marker_precedes_truncation.py`, `tests/cases/truncations_stall_other_users.py`,
  `the_change_of_another_thread_follows_a_truncation_and_its_prompt_write`. `the_change_of_another_thread_publishes_no_half_of_a_rewrite` first
  expected the old content beside the marker, which is this bug. It now polls from two sites throughout a rewrite.
