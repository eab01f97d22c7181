# An interrupted retirement can leave a copy of restored content

Found by a model tester.

- **Symptom.** If a user deletes or replaces a restored file between two runs, `NAME.restored-1-INODE` stays, and the second run prints `NAME.lost-INODE`. Nothing is lost.
- **Cause.** A temporary name is removed only while its file has another link.
- **Fix.** Open. By its name and content alone, the leftover equals a replacement that has not got its links yet, whose removal would lose the only complete version.
  Telling them apart by their ctimes [did lose it](repeated-retirement-deletes-only-copy.md), and was undone.
- **Cost.** None.
- **Test.** `tests/cases/interrupted_retirement_leaves_temporary_name.py`, which is expected to fail.
