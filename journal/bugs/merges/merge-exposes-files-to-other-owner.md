# `resolve --merge` exposed files to the owner of the target

Found by a model tester.

**Symptom.** Root merged a directory of mode 750 into one of another user and group, who could then read its files.

**Cause.** The owner of the target counted as a member of the group of the source.

**Fix.** That holds only if both directories have the same group.

**Cost.** More merges are refused.

**Test.** The case `merge_exposes_files_to_other_owner`.
