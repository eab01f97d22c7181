# A repeated retirement deletes the only copy of a file

Found by a model tester. It is a regression of [a fix](interrupted-retirement-leaves-temporary-name.md), and worse than that bug, which lost nothing.

- **Symptom.** `site retire` is killed between the link `NAME.lost-INODE` and the transfer of `NAME`. A user deletes the unreadable `NAME`, and runs `chmod 755` on `NAME.restored-1-INODE`. The next run deletes that file, which has the only complete version, and prints nothing about it.
- **Cause.** `finish_deleted_replacement` infers an unlink of the copy from its later ctime. Any change of its attributes raises the ctime too.
- **Fix.** That fix was undone.
- **Test.** `tests/cases/repeated_retirement_deletes_only_copy.py`. It passes before that fix.
