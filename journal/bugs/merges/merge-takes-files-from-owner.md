# `resolve --merge` gave one user's files to the directory of another

Found by a model tester.

- **Symptom.** The other user could then delete them. Of two equal private files, one owner kept none.
- **Cause.** The access check asked only whether the owner of the target could read the source, and the comparison ignored owners.
- **Fix.** An owner other than root needs write permission too. Equal files become one only if each owner and group can read both.
- **Cost.** More merges need a `chown` first.
- **Test.** `tests/cases/merge_takes_files_from_owner.py`.
