# F124: `resolve --keep this` succeeded without resolving

Found by a model tester.

**Symptom.** An edited copy with a shortened name was moved to the shortened name. Two links of one file stayed as they
were.

**Cause.** The plain name was derived by removing the suffix, and `rename` has no effect on two links of one inode.

**Fix.** The command refuses an unlisted name that may have been shortened, since a search by prefix could replace an
unrelated file. It unlinks the source if both names have one inode.

**Cost.** Such a copy needs `mv`.

**Test.** The case `resolve_keeps_wrong_version`.
