# An interrupted retirement can leave a copy of restored content

Found by a model tester.

- **Symptom.** If a user deletes or replaces a restored file between two runs, `NAME.restored-1-INODE` stays, and the second run prints `NAME.lost-INODE`. Nothing is lost.
- **Cause.** A temporary name was removed only while its file had another link.
- **Fix.** The next run removes the copy if the lost inode has only its temporary name, and the copy is unchanged and has the later ctime. So a user has removed the name after its transfer. If a user has removed it before, the copy stays. The copy for a file that has no name but `NAME.lost-INODE` is never temporary, and so gets the suffix `.recovered-INODE`.
- **Cost.** If the name was removed before its transfer, a second copy with that suffix can appear.
- **Remains.** The copy stays if a user has edited the restored file and then deleted it between the runs.
- **Test.** `tests/cases/interrupted_retirement_leaves_temporary_name.py`.
