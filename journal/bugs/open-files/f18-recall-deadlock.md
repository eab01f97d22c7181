# A mount deadlocked on recalls beside a shared mapping

Found by a model tester.

- **Symptom.** A process with a mapping hung in `create` while another site replaced files in that directory.
- **Cause.** Notifications on dentries, blocked on the directory's lock, took all 8 permits. The holder of that lock waited
  for a notification on pages, which needed one.
- **Fix.** Each kind has its own permits.
- **Cost.** 4 notifications on dentries run at once instead of 8.
- **Test.** `blocked_notifications_leave_permits_for_the_other_kind`, and the long case
  `tests/cases/mount_deadlocks_on_recall.py`.
