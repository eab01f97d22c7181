# A change of a file's extended attributes also changes its conflict copy

Found by a model tester.

- **Symptom.** After a merge has made a conflict copy, `setxattr` and `removexattr` on the file overwrite and remove the attributes of
  the copy too, at every site. `docs/semantics.md` says that a call has only its POSIX effect, and exempts only the owner, group and
  mode. A copy that any call has changed keeps its attributes.
- **Cause.** Until it is pinned, a copy is a version in its file's record and shows that record's `Attributes`.
  `Call::SetFileAttributes` updates them without pinning the copies.
- **Fix.** A call that changes extended attributes first pins the copies that its site shows, as an
  unlink does. A copy that is only pinned still follows the file's access.
- **Test.** `tests/cases/xattr_change_alters_conflict_copy.py`.
