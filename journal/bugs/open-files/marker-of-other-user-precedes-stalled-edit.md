# The marker of another user preceded a stalled edit (partly open)

Found by a model tester.

- **Symptom.** On full disks, one user's write stayed unsaved, and another mount saw the marker that a second user had created after it.
- **Cause.** A stalled file delayed only the users that had it open, although a job can have several users, as a service that drops its privileges does.
- **Fix.** It also delays the other users of its job who may read it. Their truncations to zero still pass, because those free space.
- **Cost.** Those changes now fail on full disks, and wait in a partition if the file needs remote data.
- **What remains.** The marker of another job, or of a user who may not read the file. The mount cannot see a dependency through a pipe, so only delaying all users keeps P3.
  That would fail `unsavable_file_fails_other_users`, which differs from the marker's case only in the file's mode and the new directory's parent, and one stalled mapping would stop its whole host in a partition, against P8. It was not built.
- **Tests.** `tests/cases/marker_of_other_user_precedes_stalled_edit.py`. `marker_of_other_job_precedes_stalled_edit.py` is expected to fail.
