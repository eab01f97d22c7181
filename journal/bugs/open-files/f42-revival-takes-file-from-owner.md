# A revival took the file from its owner

Found by a model tester.

- **Symptom.** A group-writable file returned with mode 600, and belonged to the user who had last opened it for writing.
- **Cause.** The client created it as that user, who may not `chown`.
- **Fix.** The [node](../names-and-permissions/f10-revival-needs-directory-permission.md) copies the ownership from the deleted record.
- **Cost.** None.
- **Test.** `revival_locks_out_owner.py`, `revived_file_goes_to_last_opener.py`.
