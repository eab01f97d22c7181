# `fchmod`, `futimens` and `fsetxattr` changed the deleted inode instead of the revived file

Found by a model tester.

- **Symptom.** The call succeeded without effect, after another mount or its own earlier write had revived the file.
- **Cause.** Only commits, locks and refreshes followed a revival.
- **Fix.** A node refuses these calls, and `link`, on a deleted record that has a revival. The client repeats them on the
  new inode.
- **Cost.** None.
- **Test.** `attribute_change_misses_revival.py`.
