# The purge of a former file undoes its restriction

Found by a model tester.

- **Symptom.** One site ran `mv a a.old`, and another `chmod 600 a.old; rm a.old`. Or `chmod 600 a` raced another site's `rm a`. Ten seconds later a new `a` was written, whose data was lost. Any user got the old content from `incomplete recover`, and could read it after `site retire`. Without the deletion it [stays private](bug-restriction-of-former-file-is-undone.md).
- **Cause.** The displacement has the mode from before the `chmod`. `Occupant::ownership` and `list_access_changes` both read the file's record, which is purged within seconds, while the displacement stays for 30 s or more. A missing record counts as unchanged access.
- **Fix.** Open. A change of owner, group or mode has to leave a displacement of its own, or the purge has to wait for the release of the file's displacements.
- **Test.** `tests/cases/restriction_of_purged_file_is_undone.py` fails, also with `RACE=1`.
