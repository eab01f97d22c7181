# The lag keeps growing beside files that are deleted through one name

Found by a model tester. It is a regression of the fix for `lag_omits_file_deleted_through_shared_name`.

**Symptom.** Every 35 s a job writes 60 MiB, and runs `mv FILE current; rm current` on each file. On a link of 5 Mbit/s the lag reached 139 s in 175 s. Before the fix it returned to 0
after each batch. With three rotated checkpoints of 16 MiB, one every 12 s, it reached 347 s in 480 s. Before, it stayed at or under 155 s.

**Cause.** `add_final_successor` leaves the version without an end, and the next rename has set `is_rewritten`. Unless a namesake that was written after the deletion is deleted
within 30 s, the version expires and is always fetched. A later namesake does not end it, because `add_deletion` requires `end.is_none()`.

**Fix.** That fix was undone. Letting `add_deletion` also end an expired lifetime was not tried.

**Test.** The case `renamed_scratch_files_fill_link`.
