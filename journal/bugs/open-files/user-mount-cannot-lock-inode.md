# A user's mount let another mount split an append

Found by a model tester.

- **Symptom.** The mount had been started before its user joined the group of a log. Lines of another mount landed inside that user's long appends.
- **Cause.** A recall waits for the inode lock through an `lseek` of the mount's own descriptor. The mode let the mount open only an `O_PATH` descriptor, which has no `lseek`.
- **Fix.** It then calls `fchownat` without an owner or a group. That needs no permission, takes the same lock, and sends a request, whose reply the mount withholds.
- **Cost.** None for other mounts.
- **Test.** `tests/cases/user_mount_without_group_splits_appends.py`.
