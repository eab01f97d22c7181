# Permissions on open files differed from a local disk

Found by a model tester.

- **Symptom.** Squashed root set the times of another user's unsaved file. A write kept set-user-ID. `readdir` failed after a
  `chmod`.
- **Cause.** The client took root for the owner, commits used the last opener's credentials, and each page of a listing was
  checked again.
- **Fix.** Only the owner's `utimens` joins a commit. A commit uses the credentials of the last edit. An open directory keeps
  its access, like an open file.
- **Cost.** Root's `utimens` of another user's unsaved file takes one more call. A protocol change.
- **Test.** `tests/cases/squashed_root_sets_times.py`, `tests/cases/descriptor_permissions_differ.py`,
  `tests/cases/squashed_root_sets_times_of_root_file.py`.
