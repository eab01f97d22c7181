# F125: `resolve --merge` ignored write access

Found by a model tester.

**Symptom.** Files were moved into a directory in which more users could delete them.

**Cause.** Only the read and search bits were compared.

**Fix.** The write bit counts too, unless the directory is sticky.

**Cost.** More merges are refused.

**Test.** The case `merge_ignores_write_access`.
